# `keys rewrite` keeps deleted rows for an older snapshot (open)

**Found by** a model that followed the manual's erasure.

**Showed** `harbor verify` ran, and then 400 values of 10 kB were deleted. After `keys rewrite`, `keys rotate` and `keys rewrite`, the old key could be retired.
But all 12.1 MB of the primary's tables were left, under the new key, in three runs of three. Without the `verify`, 17 kB were left.

**Cause** Compaction keeps what an open snapshot can see, and the rewrite does not wait for those. A comparison holds one until it has been idle for 30 s. By the code, a seed's source holds one too.
The engine also lets go of a dropped snapshot only at its next flush.

**Left** After its flush, the rewrite should wait until all earlier snapshots are gone, and release them. `Engine::Reclaim` itself cannot wait, since it must free full disks.
By the code, it also leaves out tables for which there is no room, and the rewrite does not say so.

**Test** `test_a_rewrite_drops_deleted_rows_that_a_verify_has_seen` is expected to fail.
