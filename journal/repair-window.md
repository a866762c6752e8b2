# How many bytes a rebuild has in flight

**Problem.** On `testkit/testbed`, with 1 Gbit/s cards, a rebuild took the worst log's lag from 60 to 300 ms, though steering had
slowed it to about its floor. A worker asked a dozen helpers for three whole extents at once, some 45 MB. The answers filled the queue
before its card, and commits waited behind them or were dropped. A lower rate only made the bursts rarer.

**Chosen.** One window for all of a worker's reads, at first filled with pieces of 512 KiB. That is one part of a piggybacked copy, so it is one
disk read and is decoded where it lands. New copies leave through a second window. Both sizes [now follow the load](#busy-and-idle).

20 DR hosts with 250 MB each, 10 logs, one host lost. Each cell is the worst log's lag at p99 in ms, and then the MB/s read for each
survivor. A rebuild took 2 to 17 s, and the machine was shared, at a load average of 25 to 50.

| Window | 1 Gbit/s, 20,000 writes a second | The same, disks of 125 MiB/s | 1 Gbit/s, 100 writes a second | 250 Mbit/s, 100 writes a second |
| --- | --- | --- | --- | --- |
| None | 299 at 10 | | | |
| 4 MiB | | | | 266 at 6 |
| 2 MiB | 150 at 41; 114 at 34; 573 at 18 | 111 at 42 | 73 at 37 | 219 at 10 |
| 1 MiB | 122 at 30; 86 at 32; 98 at 34 | 84 at 30 | 56 at 26 | 150 at 14 |

In the run with 573 ms the primary's own write latency rose fifty-fold too, so the machine was probably short of CPU.
We chose 1 MiB (commit 330e4b6). It gives up a quarter of the rate on a fast link, and is the faster one on a slow link,
where a wider window raises lag until steering cuts the rate.

A fixed wider window does not suit even an idle cluster. Its logs still commit heartbeats, and their lag steers repair.

| Also tried | Before | After |
| --- | --- | --- |
| New copies in pieces, with four hosts lost (commit d097988) | 118 at 26 | 111 at 32 |
| The same, refilling one host | 90 at 36 | 86 at 37 |
| Reading around a helper whose disk has a tenth of the speed, though it answers within 2 s (commit 8f667c7) | 139 at 18; 283 at 13 | 260 at 15; 287 at 26 |

These gains are within the noise of so few runs. They stay because the simulator shows what they bound. With the slow disk and no
rebuild, lag was 110 ms. It passed 200 ms for two seconds of each of the last two runs.

Capping each socket's receive buffer at 64 KiB needs no code of ours. It cost 40% more CPU on loopback, and its bound grows with the
number of helpers.

## Busy and idle

One fixed window was wrong at both ends. Under load a commit [still stood behind whole pieces](hiccups.md) on a path that faltered. When idle,
two pieces in flight left the card and the disks waiting. Since 42bfae3 a busy node asks for pieces of 132 KiB, and an idle one widens
its window until half of its pieces take 30 ms. That was 40 ms at first, which took lag past 250 ms over an 80 ms link (471aa12).
[Pace](repair-pace.md#busy-and-idle) has the results; they were not measured apart from the other changes of that commit.
The small pieces cost [a quarter of the bytes rebuilt for each CPU-second](repair-cpu.md).

### Two parts a call

An idle worker asks for 1 MiB at a time, to save CPU. Did that cost lag? The same testbed with 400 MB a host, on only 10 cores, at a
load average of 12 to 50. Cells are as above, for two rebuilds each.

| Case | Before (471aa12) | After (7ed0605) |
| --- | --- | --- |
| Idle | 803 at 18; 118 at 45 | 94 at 50; 115 at 45 |
| Idle, 80 ms link | 168 at 40; 164 at 44 | 156 at 45; 152 at 54 |
| 50,000 writes a second, where the code is the same | 238 at 12; 229 at 12 | 250 at 13; 242 at 15 |

It did not. The run with 803 ms overlapped a build, and read around a helper. The loaded rebuilds were short of cores.

## What a window breaks

- A silent helper would hold the window for a 30 s time-out, so a piece stops counting after 200 ms. The bound is therefore soft on a
  link below about 40 Mbit/s.
- A helper was called slow 2 s after the reader wanted its bytes. With a line in front, all would be, and each rebuild would read more.
  The clock now starts when the request is sent.
