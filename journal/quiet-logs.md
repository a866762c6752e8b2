# What a quiet node and a quiet log cost

**Problem.** Many small logs would give a dead server many heirs. But 320 logs cost half as much CPU again as 32, and lagged by 5 to 14 s. An idle node took 1.5% of a core.

**Result: a partial miss.** An idle log is cheap, and a lightly loaded one is not. So `init` still makes one log for each node.

All figures are single runs on a busy shared machine, from each thread's `schedstat`.

## Idle

Before the changes below, on 8 + 16 nodes:

| For each node: primary; DR | 8 logs | 256 logs |
| --- | --- | --- |
| CPU, % of a core | 1.7; 1.9 | 3.0; 5.9 |
| Wake-ups a second | 179; 232 | 312; 719 |
| Memory of its own, MiB | 6; 6 | 21; 16 |
| Threads | 9; 7 | 9; 9 |
| Descriptors | 96; 114 | 360; 393 |
| The site's etcd, % of a core | 8; 11 | 7; 9 |

So an idle log took 0.04% of a core on the primary, 0.26% on DR, and about 0.5 MiB on each. It has three extents and no thread, and writes nothing to etcd.
A node's own cost is its wake-ups, at about 100 µs each. No function of ours had 1% of the profile.

| Change | By itself |
| --- | --- |
| Sleeps of 500 ms or more, and each connection's look for a stall, end on the pulse's ticks (d145e97) | Both builds at once: the loop's 114 and 126 wake-ups a second became 71 and 80. |
| Waiting, notifying and spawning allocate nothing, and the alarm is set once a turn (f7253e8) | Timed only with the row above: 1.19% and 1.33% of a core became 0.94% and 1.09%. [After 0.2.0](after-0.2.0.md) it gave about 8% under load, with a smaller table for zstd. At 50,000 writes a second on one log we saw nothing beyond the noise. |
| [Marks share transactions](marks.md) | A loaded etcd takes about a third as much. |
| Write buffers and recent entries are shared by demand (8302342, df8fca3) | A busy log among 15 idle ones flushes over 700 KiB at a time from 4 MiB of buffers, where an equal share allowed 128. Recent entries were not measured. |

Demand fades by bytes written and not by time, so sharing needs no timer. A log whose share has shrunk gives memory back at its next heartbeat.
Filters in memory are still shared equally: a log that is no longer searched would never give them back.

Putting a node's checks of its own record and roster on ticks would save nine more wake-ups. It moved one count of `LargeStart.NothingGrowsMuchFasterThanTheSite` 6% past its limit, so it was left out.

## The lag of 320 logs

A node keeps each copy's file open from a write until its sync, since Linux may forget a closed file's error. It kept 256 at most, and beyond that distrusted the journal's lap.
A DR node among 16 holds a copy of every log, so with 320 it [rewrote every lap](bugs/hundreds-of-logs-rewrote-every-lap.md). We found that by reading, and showed it in a simulated disk.
At 60,000 writes a second for 15 s no lap had ended, and the worst lag was 115 ms.

On an idle 32-core machine, with 32 + 16 nodes at 160,000 mixed requests a second, the lag of 320 logs was 1.9 s at 25510fa. At 398197e, which has that fix among other changes, its p99 was 508 ms, and 270 with the disks in memory.
They took 92 + 34 µs a request there. With 32 logs the figures were 81 ms and 53 + 17 µs, or 66 + 17 with ten times the connections.

## A lightly loaded log

Two pairs at once, 4 + 16 nodes at 20,000 mixed requests a second, on a machine with a load of about 200:

| Logs for each node | µs a request, both sites | One log a node, beside it | Ratio |
| --- | ---: | ---: | ---: |
| 4 | 104 | 80 | 1.3 |
| 10 | 151 | 84 | 1.8 |

At 500 requests a second, a log has four for each tick. So nearly every request is a packet, a job and a batch of its own.

- The benchmark has a connection for each log. Reading and answering clients took about a third of the primary's profile.
- It also probes each log 100 times a second. With 20 logs a node, the primary took 67 µs without probes, and 72 and 79 with them.
- Marks take up to 0.3 of a core on each site, whatever the load.
- Each log stores a stripe of its own every 2 s, which is 32 appends on DR, and each holder writes and syncs a file for it.

Holding one file for many logs' open extents would remove the last. One job for all of a connection's logs would remove most of the first, for clients that have a connection for each node. Neither was built.

**Heirs.** A node with ten logs was killed, and all three others began to open them within 90 ms of its being marked down. The plan had always spread them.

**4,096 logs did not start** on 8 + 16 nodes that shared six busy cores and one disk. `harbor up` gave up after 156 s, with 1,759 of DR's logs unopened and one of its nodes taking no writes.
Every DR node there makes two folders and three files for every log, which is twelve times its part among 200 nodes. We did not trace it further.

## One busy log

At 50,000 blind writes a second, 4 + 16 nodes took 45 to 46 µs a write, against an aim of 25. DR took 27 of them, since each of its commits wakes 16 nodes twice.
Idle nodes and the two etcds are about 11 of the whole. Letting such a log land, with a limit of 8 MiB a second for 1, left DR's wake-ups as they were, at 0.17 for each write, and was not kept.
At a load of 90, where wake-ups are shared more, 88abfbe took 33 µs and 506bd8d 34. So none of this work helps that case.
