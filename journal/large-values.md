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
| Ingesting lone rows straight into the last level | It would spare the one compaction that is left. Today every ingested table overlaps the one before it, so RocksDB 7.8's choice of a deep level is never exercised. |
| Direct I/O for tables | Writing to the page cache is a fifth of the CPU, and `dd` was twice as fast without it. But cells are not aligned, and compactions would read from the disk. |

**The price.** A node peaks 40 to 50 MiB higher in `blobs-crowd` and `blobs-crowd-16`. A log has more tables, so the rule stops at 16,384.
Past about 2,000, each change [rewrites the manifest's list](library-assumptions.md) until the next handoff. By our estimate that is up to 2 MB.
Small rows between the large ones share the gain only in part, since their tables span the lone ones. We did not measure such a mix.
