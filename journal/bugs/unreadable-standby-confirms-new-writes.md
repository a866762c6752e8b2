# An unreadable standby confirms new writes

**Found by** a model testing losses past the tolerance.

**Showed** as waits answering 1, and the primary trimming its log, while the standby said that its state could not be read.

**Cause** Cause 4: the sink and the landers looked only at the log.

**Fix** From a failure of the engine until it has caught up again, the sink refuses batches, revokes its grant, and tells probes why. The source withdraws its watermark, and so keeps its log.

**Test** `Confirmation.NoneComesFromACopyThatCannotBeRead`.

**Wrong guesses** The engine's problem used to be cleared when it opened, though it would fail again in its replay.

**Cost** A passing failure of the engine pauses shipping of that log for a second or so.
