# A merge that was too large for full disks kept them full for good

**Found by** a model repeating [an earlier find](small-reserve-never-frees-space.md) on a busy machine.

**Showed** Three `3x` nodes of 200 MiB took no store for 130 s after most keys were deleted, in one run of five. It came again with three logs and half of the keys deleted.
Other runs took up to 70 s, and closed the log's state meanwhile, which fails the reads under way.

**Cause** There were three.

- The reserve gives a merge about seven tables. Level 0 took up to 16 along, a table of deletes spanned as many, and several logs merged at once.
- A merge that did not fit kept its half-written tables. Its guard waited for the reserve to stay spent, but each refused extent is deleted, which left the disks just above that mark.
- When the guard did act, it closed the engine, and the next one chose the same merge.

**Fix** A compaction's extent that full disks have refused for 4 to 9 s ends only that merge, whose tables are deleted. The log rests, and then keeps its merges to four tables, then two, then one:
it takes the oldest part of level 0, and cuts a wide table into pieces first. It passes over a slice that still does not fit. The limit grows back with each flush.
A range delete now has a row at its start, since RocksDB cuts only between rows.

Nine runs on real processes, with one to eight logs, then had room again after 7 to 23 s, and closed no state.

**Test** `FullDisks.*`, `SlowTable.GivesItsSpaceBackIfFullDisksRefuseTheRest`, and two of `CrowdedTree.*`.

**Wrong guesses** The turn for merges of large rows, and the wait before settling. The rows had 20 kB, and nothing settled.
The first fix let small sweeps that never fit go before the cleaning for ever; a test that refuses merges at random found that.

**Cost** Small merges rewrite rows more often, for some dozens of flushes after the disks were full. A new owner learns the limit afresh. Range deletes that earlier releases flushed cannot be cut apart.
