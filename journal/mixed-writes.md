# Small writes beside large ones

**Problem.** Nobody had measured payments beside large values. The new cases `mixed-1m` and `mixed-16m` found three waits.

| Payments on | Waited for |
| --- | --- |
| The same log | Every large value in the line, which took seconds in a flood |
| Another log of the node | Seven copies of a 16 MiB value, made on the loop in one go |
| Another log of the node | Commits of 2 MiB ahead of theirs, on the same connections |

## Options

Payments' write p99 in ms, with the disks in memory, on 7 cores of a shared machine. One run each, unless two figures are given. Each step includes
the chosen ones above it.

| 16 MiB values | At 32 MiB/s: same log | Same node | In a flood: same log | Same node |
| --- | ---: | ---: | ---: | ---: |
| One line (e6e7f36) | 188 | 54 | 5,833 | 75 |
| **Small jobs pass those that wait for a turn** (6b38cff) | 205 | 60 | 389 | 66 |
| **Encoding and packing leave the loop** (e1c3a94) | 178 | 16 | 422 | 23 |

| A flood of 1 MiB values | Same log | Same node |
| --- | ---: | ---: |
| As above | 266 | 56 |
| **Small jobs get a quarter of a commit** (345547b) | 93, 129 | 46, 55 |
| Above 1 MiB, off the loop and on the connection of reads (6dc101f) | 121, 97 | 24, 23 |
| Above 1.5 MiB, only off the loop | 116, 110 | 44, 44 |
| **Above 1.5 MiB, off the loop and on the bulk connection** (294ae73) | 115, 124 | 20, 21 |

On the connection of reads, a commit's answer could wait behind large replies. And with 1 MiB as the bound, a paced stream of such values
raised its log's p99 from about 30 ms to 45.

Only one connection's jobs need an order, since those of different ones are concurrent. Nobody passes a large job once it has its turn. A backlog
is passed again only after one of the passed jobs has started, since short commands can fill every commit.

**Not built:** several stripes in flight, or a value split over stripes. Either would let a small write pass a large commit, but a takeover
rests on there being one stripe in flight.

## On the disk

Three alternating runs with `--seconds 4`, at a load average of 75 to 105. With no large values the p99 was already 8 to 41 ms.

| Payments, in ms | Before (861077b) | After (17e47b8) |
| --- | --- | --- |
| Flood of 16 MiB: same log, p99 | 3,310, 4,321, 4,367 | 614, 434, 524 |
| Flood of 16 MiB: same node, p99 | 91, 69, 96 | 72, 76, 72 |
| 32 MiB/s of 16 MiB: same node, p99 | 99, 78, 52 | 62, 168, 55 |
| Flood of 1 MiB: same log, p99 | 274, 236, 270 | 116, 129, 126 |
| Flood of 1 MiB: same node, p99 | 93, 59, 133 | 57, 41, 31 |
| 32 MiB/s of 1 MiB: same node, p50 | 6.7, 7.0, 7.0 | 9.6, 10.6, 9.1 |

So on one busy disk that all 22 nodes share, other logs gain nothing clear beside 16 MiB values. The median beside a paced stream got worse, at both
sizes, and we did not find the cause.

## What failed

A large value now waits for room in the write buffers before its commit. Waiting after it would stop the small writes too. That went wrong three times.

- **It first waited while holding its turn.** The node took that for a standstill, gave out four turns, and they began together: a flood on 16 logs peaked
  at 967 MiB. Waiting before the turn (16ea372) gave 875 and 880.
- **The flush that it waited for was still paced.** The pace ends when a log falls behind, and no log did any more. After a burst a table crawled
  at 4 MiB/s, and a write took 14 to 20 s against 3 before. The audit found it; our floods never ended in a quiet spell. Now no table of the node
  is paced during such a wait (e4d9b6e), and `LargeValues.AFlushIsNotPacedWhileAWriteWaitsForRoom` fails without that.
- **That was not the whole cause.** We had pushed it without running the audit's case, which still took 7 to 10 s. Timers showed the small writes taking
  all the room that each flush made, so a large value waited for up to four flushes.

The audit's case has four clients with 16 MiB values and a 10 s burst of 4 KiB values at 60 MB/s, on one log. The flood is `blobs-flood-16`'s, for 40 s, once each.
Both had the disks in memory.

| The wait for room ends | Slowest large write in the audit's case, s | In the flood, s |
| --- | --- | ---: |
| No passing, and no such wait (861077b) | 2.4, 2.6, 2.5, 2.4 | 21, in 45 s |
| When the log's earlier writes are flushed (e4d9b6e) | 8.9, 6.7, 10.2 | 20, on 16ea372 |
| With the log's next flush (f857c25) | 4.9, 5.4, 6.9 | 37: we think that logs with no flush under way starved |
| **After 500 ms** (ff90df6) | 6.3, 8.4, 6.4, 5.3, 5.0 | 20 |

The first row does less work. In the one run of each where we looked, it had acknowledged 33,000 of the 150,000 small writes when their client gave up, with a p99 of 17 s.
The last row acknowledged all, with a p99 of 7.8 s. Their tables then need a compaction of 6 s, and flushes wait for half of it. On ff90df6, one run of `mixed-16m`'s
flood gave the same log a p99 of 598 ms, but took 32 MiB/s of large values where the runs above took 48.
