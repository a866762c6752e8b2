# A disk that knew more of a stream stopped no log

**Found by** a model that read the code of commits through streams. 0.3.0 stopped the log.

**Showed** etcd was lost, and every disk but one went back to a backup. That one was off during `recover`, and a log opened without the writes that were only in its stream. When the disk returned, the stream stopped, but the log went on.

**Cause** The later blocks are the stream's, and a log forgot which streams it had collected from.

**Fix** Its lineage names them. It closes, and waits, while one of them has a witness. Putting the log itself in doubt was rejected: it would then stop looking for a witness of its own, so `recover` could not turn it to its true history.

**Test** `LateStreamBlocks.StopTheLogsThatOpenedWithoutThem`.
