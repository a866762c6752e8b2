# A flood of the largest values took a node past its memory

**Found by** a model taking a heap profile of a flood of 16 MiB values.

**Showed** On 6 cores, `blobs-flood-16` took a node to 1,171 and 1,230 MiB, against a `storage.memory` of 1,024. In the profile, 400 MiB were under `Sweep::OfDeadlines`, though no key had a deadline.

**Cause** A scan holds the next row of each run of tables, even one far beyond its end. The sweeper scans for deadlines each second, and took no turn, so it read a 16 MiB row from every run of every log.
Without that, peaks were still 1,068 and 1,096 MiB: 300 in waiting requests, or 330 in merges, beside the flushes and commits.

**Fix** A table lists the kinds of row that it holds, and a scan of one kind leaves out the rest. Requests of the largest size count double against the clients' buffers,
and a node runs one merge of rows above 8 MiB at a time. The same flood then peaked at 972 MiB, in one run. The stages' worst cases still add up to more than 1 GiB.

Its slowest write was 36 to 45 s throughout, at a median of 16 to 22: 64 connections share three values a second on busy cores. Every write was acknowledged and read back.
That is slow, and no fault: one round of 64 takes 21 s at that rate, and the slowest write took about two. Connections that wait for the buffer are woken in the order that they came,
one of them may always overdraw it, and the later stages lend their credit in order. A newcomer can take room just before those that were woken, so the bound is measured, not proved.

**Test** `RocksTest.LookingForDeadlinesReadsNoLargeRow`, `SessionTest.TheLargestValuesTakeHalfOfTheClientsMemoryAtMost`. The turn for merges has only that run.

**Wrong guesses** A turn for the sweeper would count one row, and not one for each run.

**Cost** A few bytes in each table. Those of earlier releases are scanned as before, until they are compacted. A log's merge of large rows may wait for another's.
