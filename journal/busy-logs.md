# Compacting a saturated log

**Problem.** One log took 440,000 writes a second for 12 s, and then 253,000 to 297,000. Unpaced, its lag reached seconds.

**How we knew the cause.** CPU and rate for every 4 s showed whole intervals with no write acknowledged, while both owners used about
one core. Level 0 had reached its limit of 24 tables, behind one compaction on one thread. A listener gave each compaction's size: it merged
64 MB of new tables into a level of up to 300 MB, at 1.45 µs a row. Both sites do the same work. Lag grew whenever the standby stalled first.

Unless stated, figures are from a shared 32-core machine with a load average of 20 to 45: both sites on 11 cores, unpaced, one run of 48 s each.
[The results](results-one-machine.md) and [baseline](baseline.md) have those from a quiet one.

| Option | Writes a second, second half | Worst lag, max | Bytes written per write, second half |
| --- | ---: | ---: | ---: |
| One thread, 8 tables (11d961d) | 333,000 | 4,659 ms | 799 |
| `max_subcompactions=4` | 473,000 | 173 ms | 900 |
| **Up to 4 threads and 32 tables, by the log's rate** | 468,000 | 146 ms | 768 |

Threads cure the stall. More tables are what saves work, and more so in a deep tree. Below, `engine_bench --buffer 4MiB --writes 8000000`
makes a tree as deep as 128 million writes would. All ran side by side, with the options edited in `tuning.cc`.

| Tables in level 0; ratio of levels | CPU µs per write | Bytes compacted per write |
| --- | ---: | ---: |
| 8; 10 | 8.9 | 283 |
| 16; 10 | 7.4 | 223 |
| 24; 10 | 6.8 | 202 |
| **32; 10** | 6.5 | 190 |
| 32; 5 | 5.7 | 162 |

**Chosen:** gears. A log goes up one for each 12 MiB of rows that it flushes in a second, to four. A lookup tries every table of level 0, and
each thread holds an output part, so a log at Tidewater's rate stays in first gear, and compacts as it did. Tables that pile up bring
threads too, since a log that compaction holds back would never look fast. Levels stay 10x apart: 5x would let overwritten rows take a
quarter more disk, not a ninth, and disk is what the code is for. In second gear RocksDB 7.8.3 [uses one thread](library-assumptions.md) though we ask for two; that kept up
with 113,000 writes a second for 10 minutes, so we left it. Universal compaction is still [ruled out](engine-write-path.md).

On the quiet machine, one log then took 436,000 to 465,000 writes a second in three runs of 48 s, with lag under 414 ms.

**What is left.** The cost still grows with the tree. In one run of 170 s and 65 million writes, the second half took 343,000 a second at
23 µs, while the host's other tenants were busy. Lag stayed under 200 ms, and the slowest write took 2.8 s. Only compactions of level 0
are shared among threads. A tree of terabytes will not take this rate.

## CPU that we did not win

Two or three pairs ran at once on the same cores, at 250,000 a second, so that they met the same noise. Two runs each.

| Option | CPU µs per write | The default beside it | |
| --- | --- | --- | --- |
| LZ4 for flushed tables (1160ded), 40 s | 15.9, 15.4 | 14.2, 14.2 | It writes a quarter more bytes, which cost more than zstd |
| `MALLOC_CONF=narenas:1`, 14 s | 11.3, 11.0 | 11.8, 11.1 | 40% fewer page faults, but too small a gain to put all readers on one arena |
| `mirror.batch_size = "2MiB"`, 14 s | 11.2, 10.6 | 11.8, 11.1 | Lag p99 rose from about 100 ms to 130 |

A profile of the saturated pair: compaction 29%, and zstd for commits and flushes 11%; write buffers and sorting 9%; the owners' loops 15%;
the other 20 nodes, which decrypt and sync, 26%. Debian builds RocksDB with its assertions and test hooks, which may be why
[a release build](engine-write-path.md) is 12% cheaper.

**Wrong guess.** That page faults were a third of the cost, as the first profile said. That was a fresh virtual machine, whose host
had not yet backed its memory. Three minutes later they were under 5%.
