# A slow `peer add` wrote back a pause that had ended

**Found by** a model that attacked the fixes to confirming. 0.4.0 has it too.

**Showed** `peer add` began while the peer was paused, and ended after a `peer resume`. The peer was paused again, and lacked the next confirmed write.

**Cause** The verb copied the peer's entry before its checks, and stored the whole copy afterwards.

**Fix** Inside the update it changes only the id, the addresses and the options that were given.

**Test** `TwoStandbys.APeerAddThatBeganDuringAPauseDoesNotBringItBack`.

**Cost** None.
