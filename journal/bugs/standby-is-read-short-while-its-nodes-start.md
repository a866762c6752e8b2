# A standby was read short while its nodes started

**Found by** a model that read the code. The simulator then showed it.

**Showed** A standby's disks forgot confirmed entries, and its source had forgotten the watermark. Its log opened for reads a moment before the last node was up, and served the short log at once.

**Cause** The [wait for such entries](source-forgets-a-watermark-when-its-log-moves.md) applied only to a writable log, since no other can catch up.

**Wrong guess** That the wait was then gone for good. A log that can write again is taken over anew, and asks its source again.

**Fix** A log below full width waits too, for its first 5 s, and whenever enough nodes are up. `status` now gives the wait as the log's problem.

**What remained in 0.4.1** A standby that stayed below full width was then read as it was. It now [waits for as long as its source answers](../doubts.md#arrears).

**Test** `LostTail.AStandbyIsNotReadShortIfItsNodesStartOneByOne`, which failed before on the read and on the status.

**Cost** Such a standby with a backlog is not read until more nodes start, or its source pauses it or falls silent.
