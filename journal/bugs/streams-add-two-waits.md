# Commits through streams add two waits (partly open)

**Found by** a model, when the directed simulations first ran with commits through streams. Neither loses data.

**Showed** Two of four nodes died, both of them landers, and a third restarted. The log's owner still served reads, but once it was drained its heir did not.
Separately, with every sync taking 4 s, a write was not committed. A log in its own stripes gets through both.

**Cause** Below full width an owner cannot take its grant out of the directory, so its heir waits for the streams, though the log has stored all that they hold.
And a batch that is late goes to a second stream and to the log's own stripes. Those syncs queue on the same disks, and a holder gets 5 s.
In a trace, the first stream failed too: one of its holders was already syncing the edit that ends the grant, and so answered after 8 s. Fewer hedges would not have saved it.

**Fix** An owner that records its end in etcd notes there if it has stored all that it showed. Its heirs then ignore the grant, as `own_grant.pml` checks with `STOPS`.
The heir of an owner that dies, or that has not stored everything, still needs the streams. The second wait has no fix yet.

**Test** `StuckLog.NeedsNoStreamAfterAHandoffBelowFullWidth`, which failed before, and `StreamCommit.AHandoffBelowFullWidthKeepsWhatOnlyAStreamHolds`. `OpenBug.AHedgedBatchIsNotCommittedIfEverySyncTakesFourSeconds` is an expected failure.
