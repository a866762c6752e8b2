# The baseline

Commit 7516622 is the version that later ones are measured against. Each comparison alternates the two builds three times, on the kind of
machine that [0.1.0's results](results-one-machine.md) describes. Both take their load from the later `harbor bench`, and every write is
read back: `bench/compare.py --systems harbor --harbor BUILD --client NEW --pipelines 8000`. All runs are shown, in order.

## Against 0d883a8

| | 7516622 | 0d883a8 |
| --- | --- | --- |
| **Unpaced, 32 s:** thousand writes a second, second half | 355, 365, 344 | 490, 483, 446 |
| The same, last quarter | 296, 318, 268 | 483, 474, 458 |
| CPU µs per write | 16.1, 14.7, 14.6 | 13.2, 12.9, 12.9 |
| **50,000 a second, 64 s:** CPU µs per write | 49.0, 47.7, 47.6 | 49.8, 50.9, 48.9 |
| Worst log's lag: p99; max ms | 56, 56, 55; 79, 75, 68 | 50, 50, 50; 65, 65, 59 |
| **5,000 a second, 12 s:** CPU µs per write | 427, 419, 427 | 310, 319, 339 |
| Write p99 ms | 3.10, 2.94, 2.98 | 2.82, **5.70, 3.30** |
| Worst log's lag, p99 ms | 48, 48, 48 | 57, 57, 58 |

**Worse:** CPU at 50,000 a second by 4%, a quiet log's lag by 9 ms, and write p99 in two runs. We did not find why those two were slow.
Fifteen other runs, [beside 861077b](fresh-pages.md#the-result), gave 2.46 to 2.9.

## Against 2d61f3a

| | 7516622 | 2d61f3a |
| --- | --- | --- |
| **Unpaced, 48 s:** thousand writes a second, second half | 245, 318, 297 | 445, 465, 436 |
| CPU µs per write | 20.9, 15.1, 15.4 | 13.4, 13.6, 13.8 |
| Bytes written to disks per write | 1,200, 1,080, 1,180 | 680, 670, 680 |
| Worst log's lag, p99 ms | 1,966, 3,736, 3,572 | 95, 156, 101 |
| **50,000 a second, 24 s:** CPU µs per write | 44.8, 41.5, 46.5 | 50.1, 46.8, 46.3 |
| Worst log's lag, p99 ms | 54, 54, 56 | 55, 52, 50 |
| **5,000 a second, 12 s:** CPU µs per write | 433, 433, 423 | 305, 277, 296 |
| Bytes written to disks per write | 6,600, 6,300, 6,400 | 3,700, 3,700, 3,700 |
| Write p99 ms | 3.2, 3.4, 3.4 | 3.3, 3.1, 3.2 |
| Worst log's lag, p99 ms | 48, 48, 48 | 56, 56, 58 |
| **The same for 6 s, with 36 busy loops on the servers' cores:** write p99 ms | 10.9, 10.4, 10.6 | 11.4, 11.4, 11.3 |
| Worst log's lag, p99 ms | 62, 60, 63 | 70, 67, 66 |
| **16 MiB values, unpaced, 40 s, one run:** writes a second, second half | 1.6 | 2.4 |
| Slowest write, s | 2.0 | 4.6 |
| Peak of a node, MiB | 1,135 | 918 |

**Better:** a saturated log takes half as many writes again, and keeps its lag, for [larger and shared compactions](busy-logs.md). A quiet log takes a third less CPU.
**Worse:** a quiet log's lag is 8 ms higher, as [the price](commit-pacing.md) of that. At 50,000 a second CPU is 4% higher by the medians, and on busy
cores write p99 is 7% higher. The slowest 16 MiB write takes twice as long, since a flush now waits for compaction to bound memory.

**The overloaded machine.** The comparison below found write p99 there three to ten times the baseline's. That came from running the builds one after the
other, under work that varied, as far as we can tell. We ran 7516622 and dafef24 at the same moment, on the same 10 cores and disk of a shared
machine, with 30 and then 90 busy loops, for 8 s. The tail varied a hundredfold between pairs, and little within one.

| Write p99, ms | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 7516622 | 35 | 110 | 819 | 8.6 | 141 | 418 |
| dafef24 | 19 | 109 | 967 | 9.1 | 141 | 360 |

## Against 5e6a167, earlier

| | 7516622 | 5e6a167 |
| --- | --- | --- |
| **5,000 a second, 12 s:** CPU µs per write | 390, 395, 407 | 282, 286, 276 |
| Bytes written to disks per write | 7,100, 7,300, 7,100 | 3,700, 3,700, 3,700 |
| Write p99 ms | 2.9, 2.7, 2.9 | 3.0, 3.1, 3.1 |
| Worst log's lag, p99 ms | 48, 47, 48 | 55, 54, 57 |
| **50,000 a second, 12 s:** CPU µs per write | 43.4, 43.8, 42.6 | 44.5, 44.7, 43.5 |
| Worst log's lag, p99 ms | 55, 52, 54 | 53, 53, 52 |
| **Unpaced, 48 s:** thousand writes a second, first quarter | 379, 453, 446 | 466, 486, 444 |
| The same, second half | 278, 280, 347 | 309, 298, 265 |
| CPU µs per write, first quarter | 13.2, 11.0, 10.8 | 10.6, 10.3, 11.0 |
| Worst log's lag, p99 s | 2.3, 3.8, 3.2 | 4.7, 1.4, 5.2 |
| **Top rate with lag under 1 s, 48 s:** thousand writes a second | 280, 305, 272 | 281, 253, 297 |
| CPU µs per write | 18.1, 17.0, 18.5 | 16.8, 19.0, 16.2 |

**Better:** a quiet log takes 29% less CPU and half the disk writes. **Worse,** as [the price](commit-pacing.md) of that: its
lag is 7 ms higher and its write p99 0.2 ms higher, which moves it from just under the target to just over. At 50,000 a second
CPU is 2% higher. At the top rate the ranges overlap, so no gain is claimed. The first run of 5e6a167 was offered 313,000 a
second and fell to 248,000 in its last quarter, while other tenants had the host's CPUs.

**On a second machine** of the same kind, 7516622 alternated with dcaddac at 5,000 a second, three times in each state. Only
the runs on the overloaded machine were read back.

| | 7516622 | dcaddac |
| --- | --- | --- |
| Idle, 6 s: CPU µs per write | 441, 398, 377 | 222, 245, 228 |
| Write p99 ms | 1.8, 1.7, 1.5 | 1.9, 2.0, 1.9 |
| Overloaded by other work (load average 40 to 96), 8 s: write p99 ms | 67, 15, 13 | 205, 158, 87 |

The last row is worse each time. The other work varied from run to run; see above.

**Wrong guess:** that runs of 8 s showed the top rate. They gave 437,000 to 488,000 at 10 to 11 µs. Once compaction runs all
the time, both versions sustain about 60% of that, at 16 to 19 µs.

**Profile** of a saturated log's first 14 s, on a shared machine: kernel 30%, zstd 23%, Harbor's own code 18%, libc 10% (mostly
`memmove`), RocksDB 9%, OpenSSL 5%. No copy on the commit path is over 1.1%, so they were left. Other settings for jemalloc's
arenas and huge pages changed nothing beyond the noise. Execution does not overlap the commit before it; that would raise the
unpaced rate, which is already more than the standby sustains. What is left is mostly tables, which both sites build.
