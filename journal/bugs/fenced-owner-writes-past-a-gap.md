# A fenced owner wrote past a gap, and its heir aborted

**Found by** the simulator, in seed 5519 at 31ec4f46, and by a model that tested real processes with pauses alone. There three of four nodes aborted in turn, and again after each restart.

**Showed** A rack with a log's owner was cut off. An heir that read the log's spare extent stopped with a broken invariant. No acknowledged write was involved, but any heir that read that block would have stopped too.

**Cause** Two tasks were storing entries. The first took entries 17 and 18 from the queue, and its stripe was fenced. Before the log had closed, the second got its turn, found the extent failed, and wrote entry 19 into the spare.
Two holders that the heir's fence had not reached took it.

**Fix** A store fails unless the queue begins right after the log's end, and the writer asserts that. A first fix looked only for a gap. It missed a second task that had no entries left, whose empty stripe stopped heirs too.

**Test** `LogEntries.StoresNothingBehindAStripeThatWasFenced`, which aborted with the first fix.
