# A log that could not commit was handed to a node whose disk took no writes

**Found by** a model running the suite on a busy machine.

**Showed** Two disks of four refused writes. The healthy owner was shunned, and handed its log to one of those nodes. The test of what an owner logs failed now and then.

**Cause** Disks that fail at once look quicker than one that works, and a handoff did not ask whether the log could commit.

**Fix** An owner that has no extent to commit to keeps its log, unless it is stopping or being drained.

**Test** `StuckLog.StaysWithAnOwnerThatSeemsSlow`, which failed before.

**Wrong guesses** None.

**Cost** None.
