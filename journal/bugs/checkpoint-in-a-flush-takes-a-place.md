# A checkpoint in the middle of a flush kept a standby from trimming

**Found by** `OneMoment.LetsLogsTrimWhileOneCatchesUpWithABootAndAfterwards`, once a change to the clocks had moved the simulator's schedule.

**Showed** After `harbor checkpoint`, a standby's log trimmed nothing, though the other logs had passed that point. No data was at risk.

**Cause** The log's own tidying saw the flush's new table before the flushed position had moved, and took a checkpoint that freed no entry. A log has three places for checkpoints. That one took the second, so the next `harbor checkpoint` replaced the useful one in the third.

**Fix** Tidying takes no checkpoint while an operator's is under way. What may be trimmed is unchanged.

**Test** That test, which failed before.
