# A half-made landing stream blocked `recover`

**Found by** a model testing the mirror.

**Showed** etcd was lost while a stream was being created. `recover` then failed for good with "has blocks, but no directory is left".

**Cause** Cause 8: the beginning of a first directory counted as corruption, and one log's error ended the recovery of all.

**Fix** A stream that no grant names, and that has no entries, is made afresh. A damaged directory now stops only its own log.

**Test** `Witnesses.AHalfMadeLogOrStreamIsNoLoss`.

**Wrong guesses** None.

**Cost** None.
