# The manual's figures before 0.5.0

The page on performance had these until [0.5.0 was measured](results-0.5.0.md). Each names the release that gave it. **Bold** missed the aim of its time.

## One machine

These ran on virtual machines with 32 AMD EPYC cores and one disk, which both sites share. Here 0.4.0 is commit f8a85fc1, 0.4.0-dev is a build from shortly before it, and 0.3.0 is 05096af.
Ranges are of three runs. **Every other figure is of one short run.** [The journal](results-0.4.0.md) has each run, and what is known of each miss.

### What 0.4.1 costs

The releases ran in turn, three times each, with f63a5ae8 for 0.4.0 and 78640e7a for 0.4.1: `bench/targets.py healthy kill --fill 0.2 --seconds 8 --victims primary-owner dr-owner`, and `mixed confirmed --fill 0.1 --seconds 8`.
The other figures on this page are of earlier builds. [The journal](results-0.4.1.md) has each run.

| Load | What | 0.4.1 | 0.4.0 |
| --- | --- | ---: | ---: |
| 20 + 40 nodes, 100,000 writes a second | Worst log's lag, p99 ms | 64 to 76 | 61 to 65 |
| | CPU a write on the primary, µs | 50 to 54 | 37 to 40 |
| | The same on DR | 23 to 27 | 24 |
| | A confirmed write: p50; p99 ms | 57 to 58; 72 to 75 | 57 to 58; 70 to 72 |
| | Worst lag when a primary server is killed, ms | 200 to 255 | 191 to 211 |
| | When a DR owner is killed | 73 to 82 | 73 to 86 |
| 32 + 16 nodes, 160,000 requests a second, mixed | CPU a request on both sites, µs | 68 to 73 | 51 to 56 |

### Lag and failover

20 + 40 nodes at 100,000 writes a second, with the two releases in turn: `bench/targets.py faults --fill 1 --seconds 8 --victims primary-owner dr-owner lander`. Little compaction ran.

| What, in ms | 0.4.0 | 0.3.0 | Aim |
| --- | ---: | ---: | ---: |
| Worst log's lag, p99 | **83** | 61 | 65 |
| Write p99 | 49 | 14 | |
| A tenth of the nodes stutter, and a disk is rebuilt: worst log's lag, p99 | **108** | 60 | 65 |
| The same: write p99 | 29 | 14 | |
| Worst lag when a primary server is killed; a DR owner; a lander | 199; 76; 106 | 206; 89; 107 | 200 |
| When they are paused | 452; 90; 122 | 560; 112; 129 | 700 |
| When any of them returns | 74 | 106 | |

### CPU, rates and overload

32 + 16 nodes at 160,000 requests a second: `bench/targets.py cpu mixed --fill 0.1 --seconds 10`. The stores are too young to compact. *Mixed* means that a tenth of the requests are payment transactions.

| What | 0.4.0 | 0.3.0 | Aim |
| --- | ---: | ---: | ---: |
| CPU a mirrored write, µs | **42 to 47** | 63 to 77 | Half |
| The same, mixed | **50 to 57** | 103 to 115 | 2.5x less |
| Write p99, ms | 17 to 21 | 22 to 38 | No worse |
| The same, mixed | **27 to 45** | 23 to 37 | No worse |
| Worst log's lag, mixed, p99 ms | 71 to 81 | 80 to 99 | |
| Link bytes a write | 52 to 53 | 53 to 55 | 53 |

The next rows are of 0.4.0, with loads of 4 to 12 s. The first column names the row of `bench/targets.py`.

| Row | Load | What | Result | Aim |
| --- | --- | --- | ---: | ---: |
| `logs` | The mixed load on 320 logs, with a connection to each log; to each node | CPU a request, µs | **122; 115** | 1.25x of 32 logs' |
| | | Worst log's lag, p99 ms | **213; 211** | The same |
| `promoted` | 18 promoted nodes, 50,000 a second | Write p50; CPU | 7.0 ms; 40 µs | 1.25x of a `3x` primary's 7.3 and 32.5 |
| `single` | One log, mixed, with 2,048 in flight; 16,000 | Rate | 173,000; 395,000 | 350,000 at best |
| `light` | A lone client | Rate | 1,227 | |
| `overload` | 20 + 40 nodes, offered twice their peak of 1.6 million a second for 4 s | Writes done, % of the peak | 113 | 90 |
| | | Unknown outcomes; nodes shunned; worst lag | 0; 0; 770 ms | 0; 0; 1 s |
| `many` | 400 + 200 nodes, 100,000 a second, one lost | Lag per write, p99 ms | **410, and the load fell behind** | 150 |

An overload that saturates the disk [does worse](../docs/reference/known-issues.md).

### Starts

`bench/start.py` on 0.4.0. A pair is up once every log has taken a write that DR confirmed. On 0.3.0, 400 + 200 nodes were not up in 60 s.

| Nodes | First start, s | Restart, s | Aim |
| --- | ---: | ---: | ---: |
| 50 + 25 | 5.8 | 4.2 | |
| 400 + 200 | 25 | **34** | 30 |
| 667 + 333 | 40 | 224, [in one run of 0.4.1 on a busy machine](bugs/heirs-swamp-etcd-with-reads-of-its-past.md) | 90 |
| 400 + 200, with 4,096 logs | 168 | 202, both [in one run of 0.4.1 on a busy machine](bugs/busy-sites-never-catch-up.md), with data in memory | |

### Old and full stores

One log of 30 million keys, with 128 MiB a node: `bench/depth.py --seconds 8`, on 0.4.0-dev. A payment is a transaction: `SET NX` of a new key, and `INCR` of a cold one.
Kvrocks's figures, and the rows of 0.2.0-dev, are from an earlier run on only 10 cores. Both had the page cache, and Kvrocks did not sync. [A full log](#a-full-log) has a billion rows.

| What | Harbor | Aim | Kvrocks 2.14 |
| --- | ---: | ---: | ---: |
| Payments a second | 34,800 | 25,000, and twice Kvrocks's | 10,000 |
| The same, with two balances, an order and a journal | 20,900 | | 6,100 |
| On the promoted DR, with 4 nodes down | 17,000 | 7,500 | |
| A blind write beside 2,500 payments a second, p99 ms | 6.0 | 10 | 1.5 |
| The longest write during the fill, ms | **1,010** | 1,000 | 210 |
| A server's peak of memory, MiB | **157** | 128 | 139 |
| 0.2.0-dev: 4 million hashes in 256 MiB, filled a second | 68,500 | 40,000 | 51,800 |
| 0.2.0-dev: then write p99 at 5,000 expiring hashes a second, ms | 6.5 | 25 | 1.4 |
| 0.2.0-dev: bytes compacted a write at 3.5 days, scaled: `engine_bench --buffer 1MiB --writes 23600000 --rate 130000`, two runs | 168 to 177 | 190 | |

### Beside other systems

One young log. The first four rows are of 0.4.0, by `bench/targets.py rate single light`, and the others of 0.4.0-dev, by [`bench/compare.py`](../docs/reference/bench.md#scripts).
Figures in brackets are from an earlier run on another machine. Kvrocks does not sync its primary here.

| What | Harbor | Valkey 9.1 | Kvrocks 2.14 |
| --- | ---: | ---: | ---: |
| Rate with 2,048 in flight | 409,000 | 268,000 | 151,000 |
| With 16,000 | 657,000 | 307,000 | 146,000 |
| CPU a mirrored write at 50,000 a second, µs | **41** | 21 | |
| Write p99 at 5,000 a second, ms | **5.0** | (1.8) | (0.4) |
| Worst log's lag at 50,000 a second, p99 ms | 60 | (128) | (79) |
| Link bytes a write | 48 | (199) | (216) |
| Catch-up over 50 Mbit/s, writes a second | 84,000 | | |
| DR disk bytes a write, after 20 s; the peers' after 300 s | 243; 141 after a checkpoint without history | (138) | (344) |

With ten reads for each write, 0.5.0-dev answered 735,000 to 846,000 requests a second, and Valkey 821,000. Kvrocks answered 591,000 to 646,000, or 387,000 if it synced.
Beside 40,000 writes a second on 8 + 16 nodes, a `GET` costs 54 to 71 µs of CPU, or about 100 if its row is in a table. It costs about 200 on a promoted site, and 800 on a standby. Its p99 is 13 to 21 ms.

The peers keep one copy a site. A Harbor commit is synced on 3 to 5 nodes and then on 14, however few writes it holds.

### Queues

Commands a second on 1,000 keys of one log, with 128 MiB a node: `bench/queues.py`, on 0.4.0-dev. Lists and sorted sets began with 1,500 elements each. The aim is twice the rate of a Kvrocks that syncs.

| Load | Harbor | Kvrocks, syncing | Not syncing |
| --- | ---: | ---: | ---: |
| `ZADD` | 143,000 | 25,000 | 75,000 |
| `LPUSH` with `RPOP` | **12,000** | 29,000 | 113,000 |
| `XADD` | 170,000 | 33,000 | 107,000 |

So many lists need more memory. On a busy machine they did 101,000 a second with 256 MiB, and 146,000 with the default.

### Other workloads

4 + 18 nodes on 7 cores of a busy machine, with release 0.1.0: `bench/wide.py`.

| What | Result |
| --- | --- |
| Pipelined counters; hashes, a second | 381,000; 132,000 |
| Cold reads a second: primary; DR; DR with 4 nodes down | 56,000; 36,000; 22,000 |
| Values of 16 MiB | About four a second for each log. With 64 connections, each waits 11 to 22 s. |
| Small writes beside such a flood, p99 ms: same log; others | 434 to 614; 62 to 76 |
| With 4 million keys, s: `verify`; `switchover`'s pause; a seed | 1.8; 0.2; 4.9 |
| DR disk for each byte of data | 1.45, plus about 80 MB in all |

### Moving in and out

`bench/moving.py` on 0.4.0-dev, from Redis 7.0 into 4 + 18 nodes with four logs.

| Source, with values of 80 bytes | Copied, keys a second | Compared, keys a second | Cutover under writes, ms | Exported, keys a second |
| --- | ---: | ---: | ---: | ---: |
| One server, 2 million strings | **120,000** | 120,000 | 35 | Not timed |
| One server, a million keys, a quarter of them hashes | **100,000** | 83,000 | 28 | 105,000 |
| Three shards, a million strings | **180,000** | 170,000 | 36 | 131,000 |

An import copies and then compares, so it takes the time of both. The aim is 200,000 keys a second.

## Repair

| What | Result | Aim | Release | Method |
| --- | ---: | ---: | --- | --- |
| MB/s rebuilt at full size, under load | 582 to 620 | 556: 8 TB in 4 hours | 0.1.0 | Two runs on 90 machines |
| Worst log's lag meanwhile, p99 ms | 213, **468** | 250 | 0.1.0 | The same |
| Bytes read for each rebuilt, of tables | 4.58 to 4.83 | 4.75 | 0.4.0-dev | `bench/repair.py`, 1.5 GB, three rebuilds |
| The same where history is half of the bytes, as on a new site | **7.4 to 7.5** | 4.75 | 0.4.0-dev | With `--history`, 2 GB |
| MB of tables rebuilt a CPU-second | **29 to 33**; SeaweedFS 15 in an earlier run | 4x SeaweedFS's | 0.4.0-dev | `bench/repair.py`, 1.5 GB. Only Harbor encrypts and checks. |
| MB/s read from each survivor when idle, with 1 Gbit/s cards | 92 to 97 | | 0.1.0 | [The testbed](../testkit/testbed/README.md#lag-during-a-rebuild) |

No run held more than a few gigabytes a node, so a rebuild of hours is unmeasured.

## Operating tasks and sizing

### Backups

These are of 0.4.0-dev, on one machine of 32 cores, with the backup in a folder.

| What | Result |
| --- | --- |
| MB/s of 2 GB, with 1, 2 and 4 agents (`bench/targets.py agents`) | 342, 358 and 525 to back up; **195**, 331 and 441 to restore. The aim is 200 for each agent. |
| The worst log's lag p99 at 100,000 writes a second (`bench/targets.py backup --no-check`) | 62 to 108 ms alone, 61 to 62 with `--follow`, and 67 to 74 during a base with no `--rate` |
| 4,096 logs with little data | A run takes 2 to 5 s, and a restore 10 s. |
| An agent's CPU, for each GB that does not compress | 5 to 6 s to store it, and about 3 s to restore it |

### Undoing a bad deploy

`bench/restore.py` measured these on 0.4.0-dev, with 4 logs and 4 + 18 nodes on one machine of 32 cores that other work kept full. The strings have 100 bytes.

| What had changed | Seconds, in each of three runs |
| --- | --- |
| 200 of 200 strings | 1.1, 1.1, 1.0 |
| 200 of 5 million | 1.0, 0.9, 0.9 |
| The same just after all were written, before a checkpoint | 2.7, 2.3, 2.2 |
| 100,000 of 5 million | 1.6, 1.6, 1.6 |
| A million of 5 million | 12.5, 13.6, 11.9 |
| A sorted set of a million members | 9.1, 10.4, 7.4 |

A `history get` that had to scan three million payments took about a second.

### Branches

`bench/targets.py branch --seconds 8 --fill 0.5 --no-check` measured these on 0.4.0-dev, with 20 + 40 nodes on one machine of 32 cores. Its load is 100,000 writes a second.

| | Each turn |
| --- | --- |
| Making a branch, just after a million writes at full speed | 2.3, 1.9 and 1.9 s |
| The same after 10 million | 2.9, 2.5 and 2.8 s |
| Under the load: of the present, and of 40 s back | 2.2 and 1.7 s, with a lag of at most 117 ms meanwhile |
| The worst log's lag p99, with no branch | 75, 61 and 65 ms |
| The same beside a branch that takes a tenth of the load | **105**, 73 and 73 ms |

### History's space

`bench/history_space.py` measured this once, on one log of 14 `rs(10,4)` nodes. It ran six days of [Tidewater's](../docs/operating/capacity.md#an-example) payments, with their number and the flush size both divided by 256. The log held only 342 MB of data in the end.

| Days 2 to 6 | On the scaled log's disks | Tidewater, extrapolated |
| --- | ---: | ---: |
| Mean | 320 MB | 33 TB, or 2% of DR's disks |
| Peak | 545 MB | 56 TB, if all logs peaked at once |

### Memory with large values

These are the peaks of three `3x` nodes, in one run each, while 48 connections wrote and then read the largest values that the nodes take. A longer flood can come close to the default of 1,024 MiB.

| Values | Logs | Written, MiB | `storage.memory`, MiB | Highest peak, MiB |
| --- | ---: | ---: | ---: | ---: |
| 512 KiB | 1 | 128 | 64 | **115** |
| 1 MiB | 16 | 256 | 128 | **151** |
| 2 MiB | 16 | 384 | 256 | 236 |
| 4 MiB | 16 | 384 | 512 | 443 |
| 16 MiB | 16 | 768 | 1,024 | 761 |

### Several logs on a node

These were [measured](many-logs.md) at 5,000 requests a second on each node, on 0.4.0-dev, and are relative to one log on each node. [One run of 0.4.0](#cpu-rates-and-overload) with ten took over twice the CPU.

| Logs on each primary node | The client has a connection to each | CPU for a request | Time of a write |
| ---: | --- | ---: | ---: |
| 4 | Node, as cluster clients do | About 1.3x | |
| 10 | Node | 1.6x | 2x |
| 10 | Log | 1.7x | 5x |

Ten logs raised the worst log's lag from 81 to 135 ms at p99. An idle node with ten logs takes 1.1 times the CPU. On 16 DR nodes that shared a disk, 4,096 logs [did not start](quiet-logs.md).

### A full node

Only the metadata of a node with 8 TB has been built, by `build/directory_bench` on release 0.1.0. It takes about 120 MB of memory.
Taking over a log of 2.75 TB takes 0.5 s. A node with 3.8 million files serves after 0.2 s, and has counted its space after 12 s.
With a `storage.disk_limit`, it takes no tables and few commits until then.

### A full log

One log was filled with a billion rows of 22 stored bytes, on 14 `rs(10,4)` nodes with the default memory that shared one real disk and eight busy cores.
The builds were of 0.2.0-dev: 8c7ad7a for the fill, df9f063 for the payments, and 4334f9c for the crash.
The last column is extrapolated from it to 2.75 TB: 50 billion rows of 55 bytes. No such log was run.

| What | A billion rows | 2.75 TB, extrapolated |
| --- | ---: | ---: |
| [Local cache](../docs/internals/architecture.md#a-read) on the owner's disk | 2.2 GB | 130 GB |
| `storage.memory` | 1 GiB; 0.9 in use at the peak | 10 GB holds the lists of filters and indexes. With less, lookups read more. |
| Filling the cache after a crash, while the heir serves | Under 7 s | 7 minutes |
| Reads of the local cache for a payment | 23 | 33; nearly twice that with hashes |
| Those that reach the disk, 4 KiB each | 23 with no page cache; none with 2.2 GB of it | 12, with 4 GB of page cache; nearly twice that with hashes |
| Reads of holders for a payment | 1 | 1 |
| Payments a second | 4,100 with no page cache; 15,500 with it | 5,000 take 60,000 to 110,000 reads a second, so NVMe |
