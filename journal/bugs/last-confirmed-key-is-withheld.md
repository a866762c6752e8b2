# A 3x standby's last node withholds the last confirmed key (open)

**Found by** a model testing [the fix for withheld landed keys](confirmed-landed-keys-are-withheld.md).

**Showed** Under steady writes one of three DR nodes went silent. Then it, the log's owner and the primary died. The last key that `HARBOR.WAIT` had confirmed still got `CLUSTERDOWN` after 15 s. No data was lost.

**Cause** A lander confirms a batch before its holders hear of the commit, and a busy one tells them only every 50 ms. The last holder cannot tell that stripe from a torn one.

**Fix** None. Telling the holders before confirming would add a round trip to every batch. [The reader cannot tell](../no-fix-exists.md#the-last-confirmed-key-of-a-3x-standby).

**Test** `OpenBug.TheLastNodeWithholdsWhatABusyStreamConfirmedLast` is expected to fail. `ReadsOnly.TheLastNodeShowsAllThatASlowStreamConfirmed` is its control.

**Wrong guesses** That one write just before the deaths would show it. After a lull, the holders are told at once.

**Cost** None.
