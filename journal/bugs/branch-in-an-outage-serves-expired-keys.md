# A branch of a moment in an outage served expired keys

**Found by** a model that tested branches, before any release had them.

**Showed** A key with 3 s to live was still there in a branch of a moment 7 s later, when the primary was off.

**Cause** The branch's time went on from its last entry.

**Fix** The command gives each log its own time at the moment, and the state is moved on to that before it is flushed.

**Test** `Branches.TimeRunsOnFromTheMomentEvenIfNoEntryIsNearIt`.
