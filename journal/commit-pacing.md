# How often to commit

**Problem.** A commit costs 3 syncs on the primary and 14 on DR, whatever its size. So a write cost 10 µs of CPU on a
saturated log and over 400 µs at 5,000 a second. There, 70% of a profile was in the kernel, and half of that in going to
sleep and waking: seven times for each holder of each commit. Waiting saves commits, and adds latency or lag.

Commit c03c8cf has every option behind a switch or a setting, and 6914b71 removes the switches.
Run `bench/tradeoffs.py pacing` there. Three runs of 4 s each, with 4 + 18 nodes on 12 cores of a 32-core
virtual machine, sharing one disk. Other tenants of its host slowed some runs. Figures are medians, with ranges in brackets.

Each row changes one thing from the first.

| At 5,000 a second | Write p50; p99 ms | Lag p99 ms | CPU µs | Link bytes | DR bytes | Disk writes a second |
| --- | --- | ---: | --- | ---: | ---: | ---: |
| **Overlapping writes commit every 1 ms; small batches wait 15 ms** | 1.6; 3.2 | 58 | 293 (286 to 340) | 53 | 75 | 8,000 |
| Commit at once | 1.4; 3.1 | 57 | 335 (330 to 352) | 53 | 75 | 11,000 |
| Commit every 2 ms | 2.1; 3.9 | 57 | 225 (208 to 266) | 53 | 75 | 6,000 |
| Ship at once, ignoring the sink's pace | 1.9; 3.8 | 45 | 810 (790 to 814) | 104 | 152 | 29,000 |
| Small batches wait 5 ms | 1.9; 7.5 | 57 (50 to 101) | 412 (369 to 420) | 60 | 86 | 12,000 |
| Small batches wait 45 ms | 1.7; 3.4 | 73 | 274 (258 to 292) | 50 | 72 | 8,000 |
| Log blocks are padded to 4 KiB | 1.6; 3.9 | 57 | 304 (288 to 364) | 53 | 774 | 9,000 |

Each cell below is worst lag p99 ms / CPU µs per write.

| Option | 200 a second | 50,000 | Unpaced |
| --- | --- | --- | --- |
| **As above** | 54 / 4,150 | 50 / 43 | 85 / 8.2 |
| Commit at once | | 50 / 42 | |
| Commit every 2 ms | | 53 / 40 | |
| Ship at once | 42 / 6,980 | 48 / 79 | |
| Small batches wait 5 ms | 49 / 7,390 | 53 / 43 | |
| Small batches wait 45 ms | 84 / 3,410 | 59 / 36 | |
| Log blocks are padded to 4 KiB | 54 / 4,290 | 51 / 43 | 73 / 8.3 |
| A full batch is 2 MiB, not 512 KiB | | | 135 / 8.2 |

**Chosen:** the first. It gives up about 9 ms of lag on a quiet log, staying under 60, for 30% of the CPU and a third of
the disk writes. A batch of 24 KiB goes after 5 ms, so a busy log gives up nothing. Commits are held back only when a
write arrived during the last one, so a lone client never waits. 2 ms would save more, but moves write p99 away from 3 ms.
The interval [later became 0.8 ms](write-latency.md).

Fixed log blocks gain nothing, and their padding costs DR 19,000 bytes a write at 200 a second, against 215.

**Not built.** Syncing on the node's own thread, or handing its loop to another thread meanwhile, would spare two of the
seven wake-ups. The first lets a slow disk stop the node; the second needs an event loop of our own.

**Wrong guess.** From single runs, that pacing the primary was not worth its latency. Those held back every commit, and
the noise hid the gain.
