# A flush waited for ever for a merge that did not fit

**Found by** a test that refuses merges at random. Its workload was then [eased](../test-changes.md#two-tests-of-full-disks), which another model found.

**Showed** With 64 tables in level 0 and no room to merge any, a flush never ended.

**Cause** Flushes wait for level 0 to shrink. But only a flush lets the log be trimmed, and a full log compacts its dead rows only after one.

**Fix** A flush that waits goes on once a merge has found no room. So level 0 grows by at most one table for each such merge.

**Test** `FullDisks.TakeFlushesThoughLevel0IsFullAndCannotBeMerged`, and `FullDisks.LeaveEverySnapshotExactWhicheverMergesAreRefused` with its first workload.

**Wrong guesses** None.

**Cost** While no merge fits, reads may have to try more than 64 tables of level 0.
