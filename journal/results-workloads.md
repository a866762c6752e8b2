# Results for each feature of 0.1.0

[Performance](../docs/reference/performance.md) has the current figures.

```sh
bench/wide.py                      # every case, in about twenty minutes; needs 12 GB of disk
bench/wide.py blobs-16m hash-1m    # some of them
```

Each case starts a fresh `harbor up`: 4 + 18 nodes, 4 logs unless stated, a 40 ms link, TLS and syncs on. It fails
on a wrong or missing answer. The figures are from a virtual machine with 32 AMD EPYC cores, 125 GiB and one disk, which both
sites and the clients shared. **Other work shared the machine too**, so a difference of less than 2x means little. Unless a section says
otherwise, a figure is from one run with all processes on **7 cores**, at a load average of 15 to 105. Memory is the peak resident size of
the largest node of either site.

## Writes

| Case | One at a time, p50 / p99 ms | Pipelined, a second | Worst log's lag then, p99 ms | Memory, MiB |
| --- | ---: | ---: | ---: | ---: |
| `payments` | 1.7 / 6.9 | 352,000 | 121 | 263 |
| `counters` | 1.5 / 5.8 | 381,000 | 81 | 128 |
| `setnx` | 1.6 / 5.0 | 226,000 | 131 | 218 |
| `hashes` | 1.8 / 7.2 | 132,000 | 123 | 163 |
| `transactions` of two writes | 1.7 / 6.3 | 218,000 | 130 | 293 |

| Case | Write p99, ms | Also |
| --- | ---: | --- |
| `skew`: 50,000 a second on 32 logs, evenly | 69 | Worst log's lag p99 123 ms |
| The same, with one log at 20x the mean | 51 | Worst log's lag p99 115 ms |
| `link-cut`: 20,000 a second, link healthy | 12 | p50 2.9 ms |
| The same, link cut | 11 | p50 2.3 ms |

The last two are medians of five alternating runs. A cut link does not slow writes.

## Incompressible values

96 MiB/s are offered over an uncapped link. That is about all that 7 cores can take, so the waits are mostly queues. These are the ranges
of three runs, and five for the writes of `blobs-16m`.

| Case | MiB/s | Write p99, s | Worst log's lag p99, s | Read back from primary / DR, MiB/s |
| --- | ---: | ---: | ---: | ---: |
| `blobs-4k` | 91 to 95 | 0.3 to 0.7 | 0.7 to 2.2 | 255 to 338 / 185 to 300 |
| `blobs-1m` | 87 to 95 | 0.3 to 1.3 | 0.8 to 1.7 | 629 to 819 / 430 to 547 |
| `blobs-16m` | 80 to 96 | 0.7 to 3.7 | 0.5 to 0.8 | 416 to 580 / 469 to 628 |

The floods write 16 MiB values as fast as they are acknowledged, over a link of 1 Gbit/s, which carries 119 MiB/s. These are the
ranges of four runs with `--seconds 8`. Rates include the wait until DR has every value.

| Case | MiB/s | Write p50 / slowest, s | Worst log's lag p99, s | Peak of a primary / DR node, MiB |
| --- | ---: | ---: | ---: | ---: |
| `blobs-flood`: 2 connections, one log, new keys | 50 to 76 | 0.4 to 0.6 / 1.0 to 1.3 | 0.6 to 0.7 | 635 to 715 / 546 to 611 |
| `blobs-flood-16`: 64 connections, 16 logs, 64 keys | 64 to 78 | 11 to 14 / 18 to 22 | 1.4 to 2.7 | 878 to 900 / 344 to 401 |

Valkey and Kvrocks mirror about as much as one log does. They acknowledge up to twice as fast, and fall further behind. These are three
alternating runs of `blobs-flood`'s load for 8 s, on 6 cores of an overloaded machine, with the [usual settings](results-one-machine.md):

| | MiB/s, until mirrored | Slowest write, s | Lag p99, s | Largest process, MiB |
| --- | ---: | ---: | ---: | ---: |
| Harbor | 46 to 66 | 0.8 to 1.2 | 0.5 to 1.0 | 597 to 678 |
| Valkey | 63 to 69 | 0.4 to 0.6 | 5.6 to 5.7 | 1,773 to 2,270 |
| Kvrocks | 61 to 78 | 0.4 to 8.7 | 3.6 to 4.6 | 758 to 1,294 |

After 2 GB of 50 kB values and a checkpoint, DR's disks hold **1.446** times the data
(`/usr/bin/python3 -m pytest -s tests/processes/test_overhead.py`).

## Small writes beside large ones

`mixed-1m` and `mixed-16m` write 5,000 payments a second to each of three logs of eight. The first of those also gets large values: 32 MiB/s,
and then a flood from 8 connections, which reaches 32 to 62 MiB/s. These are the payments' p99s in ms, as ranges of three runs with `--seconds 4`.

| Beside | Write: same log | Another log of that node | Of another node | Lag: same log | Other logs |
| --- | ---: | ---: | ---: | ---: | ---: |
| Nothing | 8 to 41 | 8 to 41 | 7 to 38 | 62 to 83 | 58 to 89 |
| 1 MiB values | 62 to 103 | 38 to 40 | 25 to 36 | 127 to 156 | 87 to 101 |
| A flood of them | 116 to 129 | 31 to 57 | 25 to 54 | 128 to 446 | 90 to 104 |
| 16 MiB values | 195 to 467 | 55 to 168 | 53 to 178 | 262 to 422 | 88 to 147 |
| A flood of them | 434 to 614 | 72 to 76 | 62 to 68 | 336 to 524 | 106 to 118 |

Every node holds blocks of the large values, and here they all share one disk. With the disks in memory (`--dir /dev/shm`), other logs'
p99 was 16 to 23 ms beside 16 MiB values, in one run.

## Reads

This section and the next two ran with all processes on **6 or 7 cores** of an overloaded machine (load average 50 to 100), which bounds every rate.
`misses`, `idle-256` and the cases with 4 million keys give the median of three runs.

Reads are random `GET`s of payments, with one or 1,000 in flight for each log. In `misses`, each owner holds five times its cache: 16 million keys in all, with
`storage.memory=256MiB`. The holders have their blocks in the page cache, and no rebuild is running.

| `misses` | One at a time, p50 / p99 ms | Pipelined, a second (range) | CPU of all servers, µs a read |
| --- | ---: | ---: | ---: |
| Primary | 0.8 / 1.7 | 56,000 (52,000 to 59,000) | 92 |
| DR | 1.9 / 4.2 | 36,000 (30,000 to 39,000) | 146 |
| DR, 1 node down | 1.7 / 3.8 | 35,000 (26,000 to 44,000) | 159 |
| DR, 4 nodes down | 2.1 / 5.4 | 22,000 (18,000 to 25,000) | 256 |

No node passed 140 MiB. In `reads-10k` and `reads-4m` the data fits the cache. A *cold* run takes 2 s and starts just after a restart, with all data in tables;
its pipelined part fills the cache as it goes.

| | 10,000 keys: one at a time, p50 / p99 ms | Pipelined, a second | 4 million: one at a time | Pipelined |
| --- | ---: | ---: | ---: | ---: |
| Primary, cold | 0.4 / 1.1 | 528,000 | 0.9 / 2.3 | 169,000 |
| Primary, cached | 0.4 / 1.1 | 569,000 | 0.5 / 1.2 | 331,000 |
| DR, cold | 1.4 / 3.5 | 408,000 | 2.2 / 5.6 | 87,000 |
| DR, cached | 1.1 / 2.8 | 475,000 | 1.4 / 3.5 | 234,000 |
| DR, cold, 4 nodes down | 1.6 / 4.0 | 401,000 | 2.8 / 10 | 31,000 |

A lone read costs more on DR, where the owner asks 14 holders whether it still is one, and not 3.

| A second, with one client | 10,000 keys, primary / DR | 4 million, primary / DR |
| --- | ---: | ---: |
| Keys from `SCAN`, with redis-py | 140,000 / 106,000 | 315,000 / 255,000 |
| Entries from `harbor log read` | 44,000 / 31,000 | 165,000 / 152,000 |

| One hash, with redis-py; read on DR | 1,000 fields | 1 million |
| --- | ---: | ---: |
| `HSET` of 1,000 fields at a time, fields a second | 149,000 | 141,000 |
| `HGET`, mean | 0.9 ms | 1.1 ms |
| `HSCAN`; `HGETALL` | 0.01 s at most, each | 5.6 s; 3.7 s |
| `DEL` | 2.4 ms | 2.5 ms |
| `HGETALL` of a new hash of one field under the deleted one's key, on the primary | 1.0 ms | 42 ms |

## Operations

| Seconds | 10,000 keys | 4 million (slowest) | Target |
| --- | ---: | ---: | ---: |
| `verify` | 0.09 | 1.8 (2.2) | |
| `switchover`: the longest that a log took no write | 0.14 | 0.18 (0.47) | 2 |
| Starting both sites after `kill -9`, until every log takes a write | 1.5 | 1.6 (1.7) | |
| `promote` with the link cut and 4 owners just killed, until every log takes a write | 0.41 | 0.73 (0.75) | 10 |
| `rejoin` with 10,000 stranded writes, until caught up | 0.43 | 0.61 (0.70) | |
| Seeding, by `rejoin --reseed` | 1.0 | 4.9 (6.1) | |

No node passed 420 MiB. With the 16 million keys of `misses`, `verify` takes 5.0 s, and 6.2 s with 4 DR nodes down.

## Idle logs

| All 22 nodes and both etcds | CPU, % of a core | Disk writes, MiB/s | Link, KiB/s | Memory, MiB |
| --- | ---: | ---: | ---: | ---: |
| 4 logs | 36 | 0.3 | 0.6 | 30 |
| 256 logs | 113 | 1.4 | 33 | 47 |

Each log commits a heartbeat every `log.heartbeat_interval`, on 3 + 14 disks. A quarter of the logs do so at the same moment, and share syncs.
The disks did not grow in the 10 s measured.

## Memory

[Capacity](../docs/operating/memory.md) says how a node keeps to `storage.memory`.

| Case | `storage.memory`, MiB | Peak of a primary node | Of a DR node | Writes, MiB/s | Reads on DR |
| --- | ---: | ---: | ---: | ---: | ---: |
| `blobs-4k` | 1,024 | 538 | 472 | [Above](#incompressible-values) | |
| `blobs-1m` | 1,024 | 397 | 331 | | |
| `blobs-16m` | 1,024 | 583 | 453 | | |
| `blobs-crowd`: 48 clients at once, 16 MiB each, one log | 1,024 | 854 | 619 | 71 | 234 MiB/s |
| `blobs-crowd-16`: the same on 16 logs | 1,024 | 791 | 376 | 85 | 290 MiB/s |
| `tenfold-default`: 10 GiB in one log | 1,024 | 788 | 461 | 265 | 324 MiB/s |
| `tenfold`: 1,280 MiB of 4 KiB values in four logs | 128 | 122 | 113 | All 64 offered, with a p99 of 52 ms | 9,900 a second |
| The same, with `--set storage.memory=256MiB` | 256 | 192 | 218 | All 64 offered, with a p99 of 48 ms | 24,000 a second |

Both `tenfold` cases write with the link cut, so their data is also their backlog. The 1 MiB values of `tenfold-default`
compress sixteenfold, so that they fit a small disk; the others do not compress.

## Limits

- **A node keeps to `storage.memory` by slowing down, and never fails a request for it.** So a load whose fixed needs are
  larger passes the limit. Keep the default for values near 16 MiB.
- **A busy node of 128 MiB has little to spare.** It peaked at 118 to 123 MiB in eight runs of `tenfold`'s writes.
- **Large writes wait in line.** A node commits two at a time, so 64 unpaced connections wait for seconds each. With `blobs-flood-16`'s load
  for 90 s, an uncapped link and the disks in memory, the median write took 12 s and the slowest 23 s. A primary node peaked at 919 MiB.
- **A small write waits for the large commit in flight on its log,** and for its own connection's earlier ones. It passes the rest.
  For [the least delay](#small-writes-beside-large-ones), give large values hash tags that put them in other logs.
- **A burst of small writes can hold up large ones.** With 60 MB/s of 4 KiB values for 10 s on their log, the slowest of four clients' 16 MiB writes
  took 5 to 8 s in five runs, with the disks in memory. Most of that is a wait for compaction.
- **One log takes about four 16 MiB values a second.** Its owner sends each value seven times, on one thread: to three holders for the log, three
  for the table, and the peer. A value whose key lies among small ones is compacted too, and is slower.
  [The journal](large-values.md) has the method.
- **A read of a lost block costs the holders [17 to 30 reads of their disks](../docs/internals/repair.md).** With the tables of `misses` dropped from the page cache ten times a second,
  DR served 21,000 reads a second, and 8,000 with 4 nodes down. On disks with a budget of operations, expect about a seventh of the healthy rate
  while 4 of 18 nodes are down; that is arithmetic. If they will not return, `harbor nodes evict` starts the rebuild at once.
  [The journal](cold-reads.md) has the method.
