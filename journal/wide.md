# Going wide: large values and memory

`bench/wide.py` times every feature; [the results](results-workloads.md) has the figures. The operations met
their targets by 8x or more at first try. The worst gaps were all in large values and memory. Every figure here is from
one run on a shared 32-core machine, with a load average between 10 and 130.

## 16 MiB values: one or two writes a second, and over 1 GiB

**Method.** `harbor up --logs 1 --link-mbit 0 --set log.retention=0`, then `harbor bench --workload blobs
--value-bytes 16777216 --rate 0 --hot-percent 100 --hot-keys 60`; `perf`, and jemalloc's heap profile.

**Time.** Three quarters of the owner's CPU was in the kernel. It took 113,000 page faults a write, which is 440 MiB:
some 27 copies of the value, from the parser to the table. jemalloc gives a freed block of 8 MiB or more back at once,
so every copy was made on fresh pages. We had also suspected table pacing and the shipping window. Both were wrong
guesses: the owner's loop was simply busy.

| Allocator, in runs of 8 s | Writes | Faults a write | Owner's peak, MiB |
| --- | ---: | ---: | ---: |
| Default | 13, 14 | 113,000 | 475, 518 |
| `oversize_threshold:0` | 16 | 88,000 | 950 |
| `thp:always` | 20 | 10,000 | 695 |
| Large blocks kept for 2 s | 30 | 12,000 | 1,029 |
| Blocks from 1 MiB up kept for 1 s | 29 | 22,000 | 828 |

Keeping blocks doubles the rate, and breaks the limit. We kept them for 200 ms, until the node
could [watch its memory](memory-limit.md).

**Memory.** Two heap profiles of the owner showed 1.1 and 1.2 GiB live.

| What | MiB | Now |
| --- | ---: | --- |
| Write buffers | 300-320 | Unchanged. They absorb flushes on the main path. |
| A flush's copy of its table, in a string that doubled | 80-240 | Kept as the pieces that were written (`rocks/table_copy.cc`). |
| Three encoded copies of each table extent, for a flush and a compaction | 144 | Plain cells are encoded 2 MiB at a time. |
| A compaction's row and read-ahead for each input table | 200, growing with level 0 | With large rows a flush waits at 6 tables, not 24. |
| A packed commit, which doubled for its last field | 40 | Room is reserved. |

| 20 s, load average 10 | Writes | Write p50 / max, ms | Worst lag p99, ms | Owner's peak, MiB |
| --- | ---: | ---: | ---: | ---: |
| Before | 51 | 795 / 1,176 | 680 | 993 |
| After (b227bd8) | 63 | 475 / 4,188 | 1,638 | 829 |

So the gain is modest, and the slowest write and the lag got worse at saturation. We think that is the wait for
compaction, now reached sooner, but did not isolate it. The owner's loop is still three quarters busy: 37% of that is
sending and encrypting, and most of the rest is copies. Going much further needs shared buffers from the socket to the
disk, or large values stored apart. We built neither. [Later work](large-values.md) cut the compactions.

## A node with 128 MiB took 450

In `tenfold`, much of it was freed pages, which jemalloc keeps for 10 s in each thread's arena and returns only while
that arena is in use. One second and a background thread brought a primary node from 453 to 325 MiB, and a DR node from
449 to 244, in two runs side by side. The rest is fixed costs that `storage.memory` does not scale.

## Many readers of large values got CLUSTERDOWN

48 clients that each read a 16 MiB value from tables overflowed the 128 MiB that a holder queues for one connection.
The refusals counted as lost blocks, so a healthy cluster said that it could not read. Clients' table reads above 64 KiB
now take turns, 32 MiB at a time for a node. `tests/processes/test_large_values.py` fails without that.

We considered a cap on each log's concurrent reads. It would also bound the copies of cached values, but it
would make small reads wait behind slow ones. [A memory limit](memory-limit.md) later needed it.

## The moment after a reseed

`operations-4m` once read nil for a million keys just after `rejoin --reseed`. The command returns once the copy is
empty. Until the source next ships to a log, it still shows that log's old watermark, and the copy answers as an empty
standby does. Making the case wait only hid that, and was undone. Now a deposed cluster claims no watermark, `rejoin` has
the source forget the old ones before it empties anything, and a copy with no entries refuses reads.
