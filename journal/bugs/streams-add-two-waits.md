# Commits through streams add two waits (open)

**Found by** a model, when the directed simulations first ran with commits through streams. Neither loses data.

**Showed** Two of four nodes died, both of them landers, and a third restarted. The log's owner still served reads, but once it was drained its heir did not.
Separately, with every sync taking 4 s, a write was not committed. A log in its own stripes gets through both.

**Cause** Below full width an owner cannot take its grant out of the directory, so its heir waits for the streams, though the log has stored all that they hold.
And a batch that is late goes to a second stream and to the log's own stripes. Those syncs queue on the same disks, and a holder gets 5 s.

**Fix** None yet. An owner that records its end in etcd could note there that it needs no stream.

**Test** `OpenBug.AHandoffBelowFullWidthWaitsForStreamsThatTheLogNoLongerNeeds` and `OpenBug.AHedgedBatchIsNotCommittedIfEverySyncTakesFourSeconds`.
