# A closed log's reads waited for another log's merge

**Found by** a model reading [the turn for merges of large rows](flood-passes-the-memory.md).

**Showed** While one log's merge of 16 MiB rows was stalled, another log's state did not finish closing. Reads of its snapshots hung instead of failing, and it kept a compaction thread and its memory.
The handoff itself does not wait, since closing has a thread of its own.

**Cause** Closing ends a log's calls to its files, but did not end a wait for credit that the node's logs share.

**Fix** All four such waits, for merges, flushes, lone tables and large reads, end when the log's files close.

**Test** `RocksTest.ALogClosesThoughItsMergeWaitsForAnotherLogsLargeRows`.

**Wrong guesses** None.

**Cost** A waiting thread wakes every 20 ms.
