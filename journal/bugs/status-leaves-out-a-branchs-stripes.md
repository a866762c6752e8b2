# `status` called every stripe whole while a branch's were degraded

**Found by** a model that tested the operator's tools on 0.4.0.

**Showed** Disks were replaced as the manual says: never more than m, and only once `status` showed no degraded stripe. A branch lost its writes.

**Cause** The report and the metrics counted the stripes of logs and streams, but not those of branches' logs.

**Fix** Both count those too. A branch's stripes still have no say in whether the mirror is current, and one that has already lost data holds nothing up.

**Test** `ReportTest.ABranchsStripesCountForRepairButNotForTheMirror`.

**Cost** None.
