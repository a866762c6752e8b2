# A damaged last stripe was taken for one that was never written

**Found by** a model testing disk faults.

**Showed** After a power cut, one bit was flipped in each copy of the last commit. The log opened without it, and an acknowledged key read nil.

**Cause** A holder with a damaged block counted as a witness that the stripe had not reached it, and the mark in etcd trails the commit.

**Fix** A holder is no witness if it has the block at full length with no blank sector. The log then waits for `accept-loss`. An append that a power cut tore is short or has a blank sector, and is dropped as before.

**Test** `tests/simulated/durability/damaged_end_test.cc`. The rotten case failed before; the torn one guards the other side.

**Wrong guesses** Going by length and header alone would stop a log after a plain power cut, since a torn append can have both.

**Cost** None within m losses. More than m disks that drop or zero the same last block, before a mark covers it, leave what a torn write leaves; no rule can tell those apart.
