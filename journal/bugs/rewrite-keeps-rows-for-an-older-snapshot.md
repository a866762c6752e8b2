# `keys rewrite` kept deleted rows for an older snapshot

**Found by** a model that followed the manual's erasure.

**Showed** `harbor verify` ran, and then 400 values of 10 kB were deleted. After `keys rewrite`, `keys rotate` and `keys rewrite`, the old key could be retired.
But all 12.1 MB of the primary's tables were left, under the new key, in three runs of three. Without the `verify`, 17 kB were left.

**Cause** Compaction keeps what an open snapshot can see, and the rewrite did not wait for those. A comparison holds one until it has been idle for 30 s. A seed was suspected too, but takes a new one for each piece.
The engine also let go of a dropped snapshot only at its next flush.

Reading the plan of merges showed two more ways. Tables for which there was no room were left out in silence. And while the sweep waited for an earlier slice, a merge of level 0 could take along the run with the deletes. The sweep then began beneath that run.

**Fix** The rewrite calls `Purge`, which waits until every snapshot from before its flush is gone, releases them, and sweeps. It fails if the plan went on without any table. A sweep of every slice begins only between merges of level 0.

`Reclaim` still does not wait, since it must free full disks. Ending the older snapshots would have spared the wait, but would fail the reads and the `verify` that hold them. So a rewrite takes up to 38 s longer after a `verify`, and waits for one that is running.

**Test** `test_a_rewrite_drops_deleted_rows_that_a_verify_has_seen` left 3.0 MB before the fix. The first three tests of `Purging`, and `CleaningTakesTheRunThatLevel0TookAlongMeanwhile`, fail with their parts of the fix taken out. The simulator's engine has no `Purge`.
