# A resumed peer was current while it lacked confirmed writes

**Found by** a model testing the fixes.

**Showed** A write was confirmed while one peer was paused. Just after `peer resume`, `status --check` passed, and promoting that peer lost the write.

**Cause** *Current* meant only a lag of at most 3 s.

**Fix** A peer is also not current until its watermark reaches the log's end as of its shipper's start.

**Test** `ThirdSite.IsCatchingUpUntilItHasWhatWasConfirmedWithoutIt` and `ReportTest.AResumedPeerIsNotCurrentUntilItHasCaughtUpHoweverSmallItsLag`. Both use the new field, so only the finder's script was seen to fail.
