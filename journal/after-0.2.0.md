# The work that followed 0.2.0

Some 7,000 lines, mostly for speed, failed their CI and were kept as a patch. Its fixes were carried over one by one, and have their files in [bugs](bugs/README.md).
We have now taken what else was worth it, and deleted the patch. `git show 88abfbe:journal/experiments/after-0.2.0.patch` gives it, with its journal entries. It applies to 5df8414, but for two images.

The case that failed was `PartialFailure.APeerRemovedMidBatchManyTimesTakesNothingFromAnother`, and its message was not kept. We could not make it fail again: on that work it passed
60 times alone, once with its whole suite, and with 120 other seeds. Valgrind found nothing in it. The patch was recovered from a work tree, so it may differ from what CI ran.

The figures are that work's own.

| Part | What it gave | What became of it |
| --- | --- | --- |
| Filters by kind, fetches on the loop, a write buffer for pending entries | With the rest, three times one log's mixed rate | [Taken](fetch-cost.md) |
| A runtime that allocates less; smaller caches in the allocator | About 8% of a primary's CPU; 13 MiB with 50 threads | [Taken](quiet-logs.md) |
| A collector of marks | etcd's 0.5 of a core became 0.1 | [Replaced](marks.md), since it weakened them |
| A tick of 10 ms, and up to 64 on a starved machine; fewer streams for quiet logs | 68 µs became 50, mixed | Replaced by shared commits |
| Reading a connection as a commit ends | Within the noise | Left |
| A smaller table for zstd | Part of the 8% above | Left, since it costs 1% of the link's bytes |
| Profile-guided optimisation; huge pages | 4%; 5% | Left then too: a second build; 40 MiB a node |
| A script gives way at a cold row, and is rehearsed beside the log's turn | Another client's p99 went from 71 to 82 ms to 14 | Left. Such a script runs three times. |
| A takeover reads in the fence's call, is claimed in the mark, and ships on a guess | 216 ms became 155, simulated | Left. Takeover has had many fixes since, which each step would have to pass. |
| A second process frees a killed node's memory | Its sockets close in 2 to 6 ms, not 9 to 103 | Left: a process more for each node |
| A directory in two parts | A takeover of 2.75 TB in 0.2 s, not 0.5 | Left. Smaller logs do the same. |
| 112 levels; shorter merges of level 0 | A starved fill's longest write went from 16 s to under 2 | Its fix for level 0 was carried over. The rest is left. |
| Smaller parts and read-ahead on small nodes | With the allocator's caches, a peak of 136 MiB became 111 to 118 | Left. Payments may have lost a tenth. |
| Deletions spread over 30 s | Not shown | Left |
| A slightly slow node inherits last | Shown only in the simulator | Left |
