# Twice the peak

**Problem.** Offered twice their peak, 20 + 40 nodes on one machine did 53 to 58% of it, and lagged 5 to 7 s. [Earlier work](bursts.md) had not found where either went.

**Method.** The loads of `bench/targets.py overload`, for 10 s each, on machines of 32 cores that ran nothing else. A script noted each second's rate and lag, and each kind of thread's time on a core and in the run queue.
Each figure is one run. The hosts took up to 9 of the cores back at times, so rates differ by a third between runs.

## Where the work went

Nothing went to refusals, since there are none, and a write cost no more CPU at twice the peak than just after it.

| Data in memory, on 0772e317 | Thousands a second | CPU a write, µs: primary; standby; compaction on both | The load's |
| --- | ---: | --- | ---: |
| The peak, on empty sites | 2,530 | 5.1; 4.7; 0.1 | 0.8 |
| Offered twice that | 1,426 | 10.5; 9.2; 4.2 | 1.2 |
| The peak again | 1,667 | 9.3; 7.9; 3.7 | 1.0 |

- **The peak was timed before anything compacted.** The benchmark now times it afterwards too, and prints both shares.
- **The load starved itself.** It made up to 32 MiB of requests for each of 80 connections, in fresh pages, and read no reply meanwhile. On a disk, the rate fell to 104,000 a second and later rose to 2.7 million.
  Its probes waited too, so the lag seemed to grow by exactly a second each second. With at most 512 KiB unsent, and the servers' shipping as it was, the share on a disk went from 38% to 129%.
  On four cores that still added up to 2 s to the lag that the servers reported. With 64 KiB the two agree.

## Where the lag waited

At the source: `ship_wait` was over 10 s while no trip took more than one. A trace of receipts showed 100 to 200 ms "on the link", whose round trip is 40, and windows of one batch.
The [window](shipping-window.md) settles at 128 KiB for each log in any queue, so 120 ms of late loops hold a log to about 1 MB/s. These logs took 20.

| Change | Why |
| --- | --- |
| A log bears 400 ms of delay before its window falls below what its present writes need. Drains wait for a lag of 1 s. | A narrow window makes no loop quicker. |
| A sink's commit may be four times the source's size. A batch's wait for one counts as a queue only behind a quarter of the log's memory. | With 16 holders and a trailer, commits of the same size can never keep up with a source whose commits are full. |
| A backlog that has left memory is read ahead, and shipped in its stored frames. | Memory holds 0.7 s of such a log. Past that, shipping became slower just when it had to be quicker. |

| Worst lag on a disk, s, with the mended load | Unpaced | At twice the peak | Until the clients' backlog is done |
| --- | ---: | ---: | ---: |
| None of the changes | 3.2 | 4.5 | Over 18 |
| Only the window | 3.4 | 3.6 | Over 18 |
| All three | 0.9, 1.0 | 1.7 | 2.5 |

So the window alone gains nothing there, as the sink's commits are then the limit. Each change has a simulation in which it alone matters: without the first the lag is 3.3 s, without the second 1.5 s, without the third 6 s, and with them under 0.5.

**The price.** On a link that cannot carry a log's writes and half as much again, the queue is now up to 400 ms long, where it was about 100. Quiet logs on that link wait in it too.

## Afterwards

`bench/targets.py overload`, one run each. The first three rows are d1650380 on 32 quiet cores, for 10 s, and were not read back. The last two have 5 + 18 nodes on six cores of a busy machine, for 6 s, and were.

| Where | Done, % of the peak: before; after | Worst lag, s; until the backlog is done | Shunned | Syncs at p99, at most, ms |
| --- | --- | --- | ---: | ---: |
| In memory | 101; 133 | 0.6; 0.6 | 0 | 100 |
| One disk for all 60 nodes | **68; 82** | **2.4; 6.0** | 0 | 1,000 |
| The same | 98; 414 | **1.5; 3.6** | **3** | 500 |
| A third of the CPU stolen | 111; 109 | 0.7; 0.8 | 0 | 200 |
| One disk of 40 MiB/s | 91; 109 | **3.0; 3.2** | 0 | 2,000 |

No outcome was unknown. What is left [follows the disk](bugs/overload-on-one-saturated-disk.md).
On the quiet cores the worst lag was 123 ms when a primary's owner was killed, 577 when it was paused, and 65 at p99 with a tenth of the nodes stuttering.

## Small writes beside the largest

One connection pipelines 15 MiB `SET`s to three `3x` nodes, and another sends a small one every 10 ms. Its p99 should be under 100 ms. On the quiet cores it was 146 and 149 with 256 MiB, and 137 and 128 with the default.
It waits for one large commit. A trace on a busy machine split that into 2 to 18 ms to run it, 4 to 16 to compress, 5 to 30 to encode, about 30 to send, and 10 to 50 to write and sync.

Encoding each copy on its own thread gave 121 and 145, which is within the noise, so it was dropped. Huge pages gave nothing that a busy machine could show.
The aim needs a value to be stored before its entry takes a place in the log. That changes the format and takeover, and was not built.

## Not built

| Option | Why not |
| --- | --- |
| Letting shipping and applying go first on a node's loop | No second of lag was spent behind clients' work on a loop. A standby has no clients, and its sinks waited under 10 ms for applying. |
| Slowing the primary's clients by the lag | The primary never waits for DR. |
| More slack for every window | A backlog after a cut would queue 400 ms on every link, however wide. |
| Unpacking a sink's batches side by side | On four cores the sink spent under 2 s of 17 on that, and more on waiting for commits. |
| A lower CPU priority for compaction | Its threads share locks with the loop, in RocksDB and in the allocator. |

**Wrong guess:** that the link's one thread was starved. It used a fifth of a core.
