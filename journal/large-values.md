# Compacting 16 MiB values

**Problem.** One log took two or three 16 MiB values a second, and fewer as it grew. [Earlier work](wide.md) blamed the owner's loop.

**How we knew the cause.** That was no longer so: in a profile the loop was half busy, and the compaction thread under a tenth. But the
bytes written for each value rose from 170 MB to 430 MB within 32 s, and writes stalled for up to 6 s. A listener then gave each compaction's
size and time. Values were rewritten with their neighbours in every level, at about 130 MB/s, and flushes waited for all of that time.

**Method.** `harbor up --logs 1 --link-mbit 0 --set log.retention=0`, then `harbor bench --workload blobs --value-bytes 16777216 --rate 0
--hot-percent 0 --seconds 40`. Two alternating runs each, with both sites on 10 cores and one disk of a shared machine (load average 30 to 55).
Figures are of the second half, but for the peak.

| Option | Writes a second | MB written for each, on all 22 disks | Slowest write, s | Owner's peak, MiB |
| --- | --- | --- | --- | --- |
| Rows share tables (dafef24) | 1.8, 1.7 | 431, 437 | 6.5, 5.4 | 871, 886 |
| Each row of 8 MiB or more has its own (fc10db8) | 1.8, 1.8 | 289, 293 | 6.4, 5.7 | 761, 833 |
| **And three flushes go on beside a compaction** (8e81cf7) | 3.2, 2.9 | 238, 266 | 4.2, 3.2 | 899, 917 |

On the quiet machine, whose cores are slower, 2d61f3a took 2.4 a second, against [the baseline's](baseline.md) 1.6.

A table of one row overlaps few others, so RocksDB moves it down by editing the manifest. The gain grows with the tree.
`engine_bench --workload blobs --value-bytes 16777216 --batch 1 --writes 300 --rate 8` compacted 59 MB a value without it, and 25 MB with it.

**What failed.** Lone rows by themselves saved bytes and no time, since flushes and compactions still took turns. Letting five flushes go on
made the next compaction due before the last one's tables had moved down. It then rewrote them: 750 to 800 MB for 290 MB of new rows, and
the bytes written were back at 260 to 410 MB a value. To build that, drop the `/ 2` in `Database::LargeRowsPileUp`.

| Not built | Why |
| --- | --- |
| Blob files | They [write less](engine-write-path.md). But an expiry time is part of the value, so the filter would read every blob in every compaction. |
| Direct I/O for tables | Writing to the page cache is a fifth of the CPU, and `dd` was twice as fast without it. But cells are not aligned, and compactions would read from the disk. |

**The price.** A node peaks 40 to 50 MiB higher in `blobs-crowd` and `blobs-crowd-16`. A log has more tables, so the rule stops at 16,384.
Past about 2,000, each change [used to store the manifest's list](bugs/each-change-stores-the-list-of-tables.md).
Small rows between the large ones share the gain only in part, since their tables span the lone ones. We did not measure such a mix.

## Skipping the compaction

**Problem.** One log still took 2 or 3 values a second, and the slowest write took 4.6 s, against the baseline's 2.0. Every value was
compacted once, and flushes waited for that.

**The change** (79099fc, 23d67d3). A flush cuts its table before and after each row of 8 MiB or more, and RocksDB adopts all the pieces in one
change. A piece that overlaps nothing goes to the last level. The steps below are single runs of 20 s with 2 connections, on 6 cores of a shared
machine (load average 28 to 87), so trust the bytes more than the times.

| Step | Link | Writes | MB written for each | Slowest, s | Worst lag p99, s |
| --- | --- | ---: | ---: | ---: | ---: |
| Before | Uncapped | 51 | 175 | 3.4 | 1.1 |
| Cut tables | Uncapped | 68 | 149 | 1.4 | 0.6 |
| Before | 1 Gbit/s | 68 | 189 | 2.7 | 5.0 |
| Cut, two written at once, and two batches in flight | 1 Gbit/s | 78 | 147 | 1.1 | 0.9 |

148 MB is the floor: a log and a table, at 3x and at 1.4x. Timers showed why the last two parts were needed. A flush took 280 ms a value, in
serial synced appends, against 190 ms for a commit. And one batch filled the shipping window, so the link was idle while the sink committed it.

`bench/wide.py --seconds 8 blobs-flood blobs-flood-16 payments`, three alternating runs, alone on 32 cores. *After* is 23d67d3 with the changes of a106080.

| | Before (90d5e4e) | After |
| --- | --- | --- |
| One log, MiB/s until mirrored | 48, 48, 49 | 67, 71, 67 |
| Its slowest write, s | 2.5, 3.2, 2.5 | 1.1, 1.2, 1.1 |
| Its worst lag p99, s | 4.9, 6.4, 6.0 | 0.9, 1.1, 0.7 |
| 16 logs, MiB/s until mirrored | 92, 100, 87 | 110, 92, 90 |
| Their median write, s | 5.6, 5.2, 5.5 | 6.4, 6.9, 8.0 |
| Their slowest write, s | 26, 23, 26 | 12, 18, 19 |
| Payments, thousands a second | 557, 596, 577 | 584, 616, 559 |
| Payments one at a time, p99 ms | 3.4, 2.9, 2.8 | 2.9, 2.9, 3.2 |

On 16 logs the rate did not change, and the median write got slower.

**Two exceptions.** A row stays in the flush's table if a table of many rows spans its key in the last level. It could not go there, and
cutting would only add tables to level 0. And nothing is cut beside a manual compaction: in Debian's 7.8.3 only automatic compactions and `CompactFiles`
call `WaitForIngestFile`, so one could be planned across a table that is being adopted.

| Not built | Why |
| --- | --- |
| Adopting lone tables in a change of their own | A checkpoint between two changes would hold rows from after its position. |
| Files of our own for values, with pointers in the tables | It would also help overwrites and mixed keys, but needs a new row format and its own garbage collection. |

**What is left.** The owner's loop spends about 170 ms on a value, mostly encrypting, sending and copying, so one log cannot fill the link.
Compression was a wrong guess: it takes about 12 ms. Adoption reads a neighbouring row to rule out an overlap. Small and large rows mixed were [measured later](mixed-writes.md).

## One key, overwritten

`OverwrittenLargeKey.*` writes one 8 MiB key 48 times while compaction is stalled, alone and between small rows. It found no fault:
 answers were exact, at most 2 values were unflushed, and
the files held 9 to 13 copies at most. Once settled they hold one or two.

**Left as it is.** `LoneRows` still learns of large rows through a thread-local that the expiry filter sets. RocksDB shows a partitioner only keys, and
passes nothing between it and the filter. A set shared by both would need a lock for each row, and a rule for forgetting keys.

## Is the line fair?

One long flood had a slowest write of 33 s, where short ones had a median of 6 to 8 s. We suspected that newcomers passed those who waited for room.
Those figures were of different runs. Within one, 64 connections at 5 to 6 writes a second must wait about 12 s on average, and they do.
With the disks in memory, an uncapped link and 7 busy cores of a shared machine:

| Build | Seconds | Writes | Median / slowest, s | Peak of a primary node, MiB |
| --- | ---: | ---: | ---: | ---: |
| 861077b | 45 | 302 | 12.1 / 20.8 | 940 |
| 861077b | 90 | 438 | 15.3 / 28.7 | 940 |
| 16ea372, twice | 40 | 277, 275 | 12.1 / 19.8, 12.1 / 19.6 | 880, 875 |
| 2fa21e5 | 90 | 507 | 12.2 / 23.0 | 919 |

So the slowest write takes under twice the median, and we changed nothing in the line. Timers at each stage showed that turns mostly wait for flushes,
and that no single wait passed 10 s. The cores were full: a value costs 1.2 to 1.5 s of CPU over both sites, a fifth of it in copies.

## False alarms

**Problem.** `blobs-crowd-16` once stopped on a `MOVED` from DR. On 2 cores it did so in 4 runs of 4, and the logs showed up to 12 healthy nodes
marked down within 2 s.

**Wrong guess:** that the writes did it, or the spreading of logs after a start. It came with the reads. A 16 MiB read is ten runs, and each was
given 200 ms as if it ran alone. A late run is decoded from ten others, so a busy moment could multiply the traffic by ten. Pings shared a connection with those replies.

| On 2 cores | Runs | Marked down | Reads |
| --- | ---: | --- | --- |
| Before | 3 with their logs read | Several nodes each time | `MOVED` |
| Pings on the connection of commits | 2 | None | `CLUSTERDOWN`: holders' replies timed out |
| **And a run waits as long as its whole read would** (f4efc43) | 2 | None | All right, at 61 and 98 MiB/s |

A 16 MiB read now waits 1.1 s for a silent holder that is not yet marked down, and not 0.2 s.

The writes did raise another false alarm. Other logs' commits queued behind a 16 MiB block, and left their holder as slow: 96 times in a flood of
132 writes. With blocks above 4 MiB on the bulk connection it was 3 times in 139.
