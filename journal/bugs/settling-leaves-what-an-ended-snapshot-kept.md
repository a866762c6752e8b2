# A checkpoint can leave dead rows that an ended snapshot kept

**Found by** a model repeating the unit tests on a busy machine.

**Showed** `OverwrittenLargeKey.StaysExactAndBoundedWhileCompactionIsStalled` ended with three versions of its row stored, in 2 runs of 148.

**Cause** Settling allows one cleaning. It was spent at once, on what was known before a merge that was still under way. That merge had begun under a
snapshot, and kept a dead row for it.

**Fix** Settling first lets the work under way end, unless more rows are flushed meanwhile.

**Test** That test, which only races. It passed 300 runs of 300 with the fix.

**Wrong guesses** The same test once passed its limit on the peak, 21 rows against 20, at a load of about 200 on 32 cores. That had [another cause](replaced-tables-pile-up-behind-a-probe.md).

**Cost** A checkpoint may wait for one more merge.
