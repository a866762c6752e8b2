# A reseed replays a log that the primary has whole (open)

**Found by** a model testing the runbook's advice for a full standby.

**Showed** A standby filled while the primary still had its first entry. 95% of the keys were deleted, and the standby was reseeded. It was sent the same log, and filled at the same place.

**Cause** An empty peer is shipped entries whenever the first is kept, and rows only otherwise. The reseed takes the watermark back, so the primary cannot trim that start afterwards.

**Fix** None was tried in the shipper, which would have to choose rows when the log is much larger than the tables. The runbook now has `peer remove` and `checkpoint` come before the reseed.
With those steps, the standby that showed the bug caught up.

**Test** `OpenBug.AReseedReplaysALogThatThePrimaryHasWhole`, which is expected to fail. `FullStandby.IsReseededFromRowsAfterARemovalAndACheckpoint` checks the runbook's steps.

**Cost** Two more commands for the operator.
