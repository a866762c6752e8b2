# Commits through streams add two waits

**Found by** a model, when the directed simulations first ran with commits through streams. Neither loses data.

**Showed** Two of four nodes died, both of them landers, and a third restarted. The log's owner still served reads, but once it was drained its heir did not.
Separately, with every sync taking 4 s, a write was not committed. A log in its own stripes gets through both.

**Cause** Below full width an owner cannot take its grant out of the directory, so its heir waits for the streams, though the log has stored all that they hold.
And a batch that is late goes to a second stream and to the log's own stripes. Those syncs queue on the same disks, and a holder gets 5 s.
In a trace, the first stream failed too: one of its holders was already syncing the edit that ends the grant, and so answered after 8 s. Fewer hedges would not have saved it.

**Fix** An owner that records its end in etcd notes there if it has stored all that it showed. Its heirs then ignore the grant, as `own_grant.pml` checks with `STOPS`.
An owner that has lacked nodes for 2 s now *rests*: it records its ends in etcd, with the entries that only the streams have, and goes on serving reads. So its heir needs no stream, and no answer from the nodes that are off.
The invariant is that nothing is committed under a directory whose ends are recorded. A log therefore leaves its rest only by moving to a new directory. Merely erasing the ends would be unsafe, since `recover` believes a backup of etcd that names the present directory.

An heir still needs the streams if the owner died before it could rest, or if the log is a standby's. Only the streams then know what was acknowledged, so waiting is the only safe course. It also needs them if the unstored entries exceed 512 KiB, or below level 3.
`OpenBug.AStandbysLogWaitsForItsStreamsBelowFullWidth` shows the wait on a standby. A rest cannot end it: a source lands batches without the owner, so only a stream can say that no later one was confirmed.

For the second wait, a timeout now counts against a holder only if another has answered quickly meanwhile. Otherwise the writer asks it again, for up to a minute.

A model that attacked the first version got stale reads from a resting owner. Its holders still vouched for it, but an heir that finds recorded ends may fence just one. A resting owner now proves itself through etcd.
`StuckLog.ThatRestsAnswersNoReadBesideAnHeir` fails without that, and so does `rests.pml` with `HOLDERS_VOUCH`.

**Tried** A timeout that doubled after each failure. Most writes then got through, but a planned move did not, nor 16 nodes with syncs of 7 s. The first timeout already cost each log its extents, and new ones need many syncs.
That type, `Patience`, now serves listings, recovery's reads and the completion of torn stripes.

**Test** `StuckLog.NeedsNoStreamAfterAHandoffBelowFullWidth`, which failed before, and `StreamCommit.AHandoffBelowFullWidthKeepsWhatOnlyAStreamHolds`. These failed before too: `StuckLog.NeedsNoStreamAfterItsOwnerDiesBelowFullWidth`, `PlannedMove.AwaitsAHedgedBatchIfEverySyncTakesFourSeconds` and `SlowSyncs.*`. `rests.pml` checks the ends of a rest.

**Cost** A log that has rested writes a new directory before its next commit. etcd may hold 512 KiB more for each log. If the disks of all holders hang, the writer leaves it after a minute instead of 5 s.
