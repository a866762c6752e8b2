# A checkpoint in the middle of a flush kept a standby from trimming

**Found by** `OneMoment.LetsLogsTrimWhileOneCatchesUpWithABootAndAfterwards`, once a change to the clocks had moved the simulator's schedule.

**Showed** After `harbor checkpoint`, a standby's log trimmed nothing, though the other logs had passed that point. No data was at risk.

**Cause** The log's own tidying saw the flush's new table before the flushed position had moved, and took a checkpoint that freed no entry. A log has three places for checkpoints. That one took the second, so the next `harbor checkpoint` replaced the useful one in the third.

**Fix** Tidying takes no checkpoint while an operator's is under way. What may be trimmed is unchanged.

**Test** That test, which failed before.

**That fix stalled full disks.** A flush can wait for room without end, and the room may be in entries that only a new checkpoint frees. In the simulator, a primary filled up behind a cut link, the operator ran `harbor checkpoint`, and the link came back. Two minutes later nothing was trimmed and the flush still waited. Without the command the log freed itself.
So tidying now gives way only while disks have room. `RequestedCheckpoint.LetsAFullLogTrimThoughItsFlushAwaitsThatRoom` failed before.
