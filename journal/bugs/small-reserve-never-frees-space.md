# With a small reserve, the space of deleted keys never returned

**Found by** a model testing the disks.

**Showed** With a reserve of 8 MiB and flushes of 4, stores were refused for minutes after three keys in four were deleted.

**Cause** A step of a compaction writes about eight tables before it frees any, so it could never fit.

**Fix** The reserve is at least eight flushes, or what the node stores if that is less. The defaults already gave as much.

**Test** `DiskSpace.ASmallFixedReserveStillHasRoomForAMergeOfAFewFlushes`.

**Wrong guesses** That a flush waited with no limit, and only needed the guard against starving. That guard never fired either: each failed try
deleted its copies, so the reserve was never spent for long.

**Cost** A small `storage.disk_reserve` or a large `storage.flush_size` makes disks count as full sooner.
