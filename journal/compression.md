# Where to compress

**Problem.** The primary kept its log plain, in three copies: 549 bytes for each payment until DR has it. The shipper
compresses batches with zstd level 1, and DR stores them as they come.

Commit c556635 has every option behind a switch, and 67ac248 removes them.
Run `bench/tradeoffs.py compression` there. One run of 3 s each, with 4 + 18 nodes on 12 cores of an idle 32-core machine, sharing one disk.

| Option | Rate | Write p99 ms | Lag p99 ms | CPU µs | DR bytes | Primary bytes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Only the shipper compresses | 5,000 | 3.2 | 48 | 437 | 84 | 580 |
| | 50,000 | 4.7 | 49 | 42.9 | 68 | 549 |
| | 471,000 | 37 | 70 | 9.2 | 119 | 653 |
| The sink compresses again, at level 6 | 5,000 | 3.3 | 49 | 467 | 88 | 581 |
| | 50,000 | 7.8 | 52 | 49.3 | 74 | 674 |
| | 467,000 | 30 | 1,671 | 12.2 | 124 | 658 |
| **The primary compresses each commit too** | 5,000 | 3.2 | 48 | 461 | 88 | 297 |
| | 50,000 | 4.5 | 49 | 44.9 | 68 | 156 |
| | 494,000 | 28 | 81 | 9.0 | 122 | 248 |

Bytes are the growth of the disks for each write, with any tables that were flushed during the run.

**Chosen:** the last. A backlog takes 3.5 times less disk at 50,000 a second, and half at 5,000, where commits are
small. Compressing again at the sink saved nothing, and could not keep up with a saturated log.

**Wrong guess.** That compressing commits would cost enough to be worth doing only while a peer is behind. It cost
between nothing and 6% of the CPU, so that variant was not built, and an outage does not change the write path.
[Later runs](baseline.md) suggest about 5%, which that variant might win back.
