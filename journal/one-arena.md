# One arena for a node's threads

**Problem.** With 128 MiB, `tenfold` did not keep up with 64 MiB/s, and its write p99 was 2 to 26 s, by the machine's mood.

**Wrong guesses:** that compaction rewrote the 4 KiB values too often, or that flushes stopped and started. Each second's figures showed a steady
rate and a steadily growing queue. And a log flushes about 50 tables in the whole run, fewer than the 64 that stop it.

**How we knew the cause.** The primary's nodes took 13.8 million page faults for 1.3 GB of values, and three quarters of their CPU was in the kernel.
To [keep its limit](memory-limit.md#a-node-with-128-mib), such a node gave back every freed page at once, so each copy was made on fresh ones.
It could not keep them, since jemalloc gave each thread an arena, and one thread's freed pages were of no use to another.

**Method.** `tenfold`'s writes for 15 s, or 20 s in the first row, with the disks in memory, on 7 cores of a shared machine. One run each.
To build the others, edit the decay times in `TuneAllocator` at 861077b.

| Freed pages | Write p99, ms | Faults, millions | Peak, MiB |
| --- | ---: | ---: | ---: |
| Given back at once (861077b) | 2,884 | 13.6 | 112 |
| Kept for 1 s by the loop's arena only | 38 | 4.0 | 119 |
| Kept for 100 ms by every arena | 28 | 2.8 | 122 |
| Kept for 1 s by every arena | 29 | 2.3 | 126 |
| **Kept for 1 s, in one arena** (e6e7f36) | 16 | 0.6 | 115 |
| For comparison, a node of 1 GiB | 13 | 0.8 | 269 |

jemalloc takes the number of arenas before the program starts, so every node has one. Pages are now kept for 30 s.

Three alternating runs of 20 s on the disk, at a load average of 60 to 80:

| | Before (861077b) | After (17e47b8) |
| --- | --- | --- |
| Write p99, ms | 2,392, 3,899, 6,029 | 82, 56, 48 |
| CPU of the primary, s | 110, 113, 121 | 71, 71, 72 |
| Peak, MiB | 110, 110, 111 | 121, 123, 120 |
| Written to all disks, GiB | 9.5, 9.5, 9.5 | 11.8, 12.7, 12.2 |

We did not find out why more is written. Tables are also written in shorter steps in the later build.

**What failed.** Returning pages 32 MiB below the limit, and not 19 (a7b66ab), gave peaks of 117 to 119 MiB against 118 to 123, and nearly doubled the p99.

**The price.** Threads now share the arena's locks. Unpaced payments on four logs, and then reads of them from tables, with the disks in memory:

| Three alternating runs | Before (861077b) | After (17e47b8) |
| --- | --- | --- |
| Writes, thousands a second | 461, 449, 509 | 461, 528, 493 |
| CPU for each, µs | 11.2, 11.2, 9.9 | 10.5, 9.3, 10.3 |
| Reads, thousands a second | 256, 265, 341 | 248, 238, 285 |
| Peak of a primary node, MiB | 196, 200, 199 | 302, 296, 290 |

Reads were slower in each pair, though the read path changed too. One build with 28 arenas read 228, 269 and 248 thousand, and with one 244, 226 and 235.
So one arena may cost reads about 5%. We did not measure that on more than 7 cores. The higher peak came with keeping pages for 30 s.
