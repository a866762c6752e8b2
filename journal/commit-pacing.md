# How often to commit

**Problem.** A commit costs 3 syncs on the primary and 14 on DR, whatever its size. So a write costs 9 µs of CPU on a
saturated log and over 400 µs at 5,000 a second. Waiting saves commits, and adds latency or lag.

Commit c556635 has every option behind a switch, and 67ac248 removes them.
Run `bench/tradeoffs.py pacing` and `shipping` there. One run of 3 s each, with 4 + 18 nodes on 12 cores of an idle 32-core machine, sharing one disk.

Each cell is write p50 ms / worst lag p99 ms / CPU µs per write / disk writes a second / packets a second.

| Option | 200 a second | 5,000 | 50,000 | Unpaced |
| --- | --- | --- | --- | --- |
| **Commit at once; ship every 5 ms, or at the sink's pace** | 1.4 / 48 / 7,870 / 8.0k / 8.4k | 1.7 / 48 / 459 / 14k / 19k | 1.7 / 49 / 42 / 13k / 13k | 18 / 84 / 10.3 / 6.3k / 18k |
| Commit at most every 1 ms | 1.4 / 48 / 7,450 / 8.0k / 8.5k | 1.9 / 49 / 440 / 12k / 17k | 2.2 / 51 / 46 / 11k / 12k | 19 / 94 / 10.7 / 6.0k / 18k |
| Commit at most every 3 ms | 1.6 / 48 / 7,820 / 7.4k / 8.2k | 3.2 / 49 / 375 / 8.3k / 15k | 3.6 / 50 / 40 / 8.3k / 9.7k | 18 / 75 / 9.7 / 6.2k / 18k |
| Ship at once, with no pace | 1.4 / 42 / 8,030 / 8.7k / 9.1k | 2.1 / 45 / 816 / 27k / 35k | 3.0 / 47 / 78 / 23k / 25k | 19 / 74 / 10.9 / 5.8k / 18k |
| Ship every 10 ms | 1.5 / 53 / 5,800 / 4.8k / 5.8k | 1.9 / 54 / 398 / 9.9k / 16k | 1.8 / 55 / 38 / 9.5k / 10k | 19 / 94 / 11.1 / 5.7k / 17k |
| Ship every 20 ms | 1.4 / 59 / 4,080 / 3.3k / 4.3k | 1.5 / 62 / 330 / 10k / 16k | 1.7 / 66 / 34 / 7.9k / 9.0k | 18 / 85 / 9.9 / 5.7k / 18k |

Stripes fit their commits, so padding is small; headers and poor compression are what small batches pay. A write added
382, 88 and 68 bytes to DR at the three rates; 478, 149 and 73 when shipped at once; 191, 73 and 67 at 20 ms.

**Chosen:** the first. Shipping at once gains 2 to 3 ms of lag for nearly twice the CPU under load. 10 ms saves a tenth
of the CPU and leaves little room under the 60 ms target.

**Wrong guess.** That the primary burns CPU by committing as fast as it can. Holding it to 3 ms doubles write latency
and saves 5 to 18%, where two runs of the default differ by 5%.
