# A 3x standby's last node withheld the last confirmed key

**Found by** a model testing [the fix for withheld landed keys](confirmed-landed-keys-are-withheld.md).

**Showed** Under steady writes one of three DR nodes went silent. Then it, the log's owner and the primary died. The last key that `HARBOR.WAIT` had confirmed still got `CLUSTERDOWN` after 15 s. No data was lost.

**Cause** A lander confirmed a batch before its holders heard of the commit, and a busy one told them only every 50 ms. The last holder could not tell that stripe from a torn one. A sink's own stripes were told in the same way.

**Fix** On a standby that keeps whole copies, an append succeeds only once m+1 holders have answered the note of its commit. If too few do, it fails as any commit may, and is repeated in the spare extent.
Holders keep the note in memory, so a last node that has also restarted still withholds the stripe until another starts.

**Tried** for that node: committing an empty stripe in place of the note, at the price of a second round of syncs. It changed nothing, and was taken out.
A lone node that has restarted never gets as far as that stripe. It cannot rule out that its own disk forgot a later one, so [the whole log waits](3x-log-waits-after-a-power-cut.md). `OpenBug.TheLastNodeOfAStandbyServesNothingIfItRestartsAsTheOthersDie` shows that.
A takeover before the restart records the ends in etcd, but a log or stream that the node already owned had none recorded. Such an owner now [rests](streams-add-two-waits.md), as `ReadsOnly.TheLastNodeOfAStandbyServesAfterARestart` shows, which failed before.
If the node restarts before anything is recorded, waiting is the only safe course. Had it come back with a disk from just before one more confirmed write, it and etcd would look exactly the same.

**Test** `ReadsOnly.TheLastNodeShowsAllThatABusyStreamConfirmed`, and `TELL_LATE` in `testkit/model/takeover.pml`.

**Wrong guesses** That one write just before the deaths would show it. After a lull, the holders were told at once.

**Cost** One round trip within the site, with no sync, and one message to each holder, for each commit of a `3x` standby. Primaries and other codes pay nothing.
With both sites on one machine, one client's `SET` and `HARBOR.WAIT` took a median of 6.86 to 6.88 ms before, and 6.85 to 6.88 ms after, in three runs each. A real network and a heavy load were not tried.
