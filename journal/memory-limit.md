# Holding a node to its memory

**Problem.** `storage.memory` sized only the cache and the write buffers. With the default of 1 GiB, 48 clients with 16 MiB
values took a node to 1,100 to 1,300 MiB, and 96 clients on 16 logs a node took it to 1,543.

**Method.** Both sites and the clients on 4 cores of a shared machine, with a load average of 25 to 90, one run each.
The loads were variants of `bench/wide.py blobs-crowd` that last longer. Heap profiles were jemalloc's, at the peak.

| Where the bytes were | MiB | Now |
| --- | ---: | --- |
| 48 half-received requests, in buffers that doubled | 430 | A large argument waits for room for all of it |
| Write buffers | 320 | Shrink under pressure |
| A compaction's row and read-ahead for each input | 220 | Unchanged |
| Four logs flushing at once | 450 | Two at a time, with large values |
| Four logs committing at once | 400 | Two at a time, above 4 MiB |
| A thread and several copies for each reader | Unbounded | Reads take turns |

## Count each part, or watch the whole

Charging every buffer to a budget misses what RocksDB and the allocator hold, and sizing for the worst sum would leave no
cache. We did not build it. The node reads its resident size and shrinks what can shrink. The choice was what to do about
freed pages, since a copy to fresh pages costs several times as much.

| Rule, with 96 writes of 16 MiB to one log | Peak, MiB | Faults a write | Writes a second |
| --- | ---: | ---: | ---: |
| None; large blocks kept for 200 ms | 1,100 to 1,199 | 37,000 to 40,000 | 1.4 to 1.9 |
| Return them at 70%, where the squeeze starts | 825 | 39,000 | 2.4 |
| Return them at 80%, and count them as used (1029ab2) | 824 | 14,000 | 2.5 |
| **Return them at 85%, and do not count them** (6bf98e4) | 884 | 15,000 | 2.6 |

The third failed on a small node. With 128 MiB, 30 MiB of freed pages held the cache near its floor while the node only read.

## Watching was not enough

| 96 clients, 16 MiB values; peak in MiB | 4 logs a node | 16 logs a node, compressible |
| --- | ---: | ---: |
| Before | 1,237 | 1,543 |
| Shrinking | 1,145 | 1,043 |
| And large values wait under pressure (5eb54b1) | 1,199 | 1,022 |
| And large commits and flushes take turns (8864b16) | 945 | 889 |

**Wrong guess:** that closing the door would do. A first burst is inside before memory rises, and each value then grows
sixfold. We kept the door for slow growth, though these runs do not show a gain from it. Rates stayed at 5 to 6 and 15 to 19 a second.

## 9,000 readers

Each read had its own thread. 9,000 clients each asked a DR node for a 48 KiB value that was in tables.

| Reads at once | Peak, MiB | Result |
| --- | ---: | --- |
| No limit | 1,425 | The log moved to another node, and 296 got their value |
| 256 | 562 | All did, in 16 s: reads were slow enough to be decoded around healthy holders |
| **64** | 409 | All did, in 1.7 s |

## What it cost, and what is left

- With 128 MiB, `tenfold` went from 261 to 148 MiB on the primary, which is still too much, and from 269 to 118 on DR. Its
  write p99 went from 0.4 to 3 s, and its reads on DR from 12,000 to 4,000 a second. We think smaller tables leave more to
  compact, but did not isolate that.
- 16 MiB writes are only a quarter to a half faster. Sending and encrypting now take half of the owner's thread, and copies
  most of the rest. Large values stored apart would spare the compactions; we did not build that.

## A bound for each stage

**Problem.** A long flood of 16 MiB values to 16 logs had taken a node to 1,223 MiB. We did not see that figure again. The old code
reached 961 to 988 MiB in `blobs-flood-16`, and 1,032 in `blobs-crowd-16` on 2 cores.

**How we knew the cause.** jemalloc's profile at the peak, with four logs a node. Sizes are as allocated, which is 20 MiB for a 16 MiB value.

| Where the bytes were | MiB | Bounded for the node? |
| --- | ---: | --- |
| Clients' requests | 260 | Yes |
| Flushes | 248 | Yes |
| Commits and holders | 229 | No: one more began each second if none ended |
| Write buffers | 202 | No: each log could pass its share by a value |
| Entries waiting for a turn, or kept as a log's tail | 120 | No: one or two for each log |
| Batches for the peer | 20 | No: one for each log |

A turn now starts before a large command runs and lasts until it is applied, and applying waits for the node's flushes (23d67d3). So a slow
stage holds back the clients. [Capacity](../docs/operating/memory.md) lists the bounds. `LargeValues.*` stalls a disk, the link and the standby
in simulated time, and counts what is in flight.

| Peak of a primary / DR node, MiB | Before | After |
| --- | --- | --- |
| `blobs-flood`, [three alternating runs](large-values.md#skipping-the-compaction) | 878 to 890 / 689 to 740 | 673 to 717 / 489 to 523 |
| `blobs-flood-16`, the same | 961 to 988 / 384 to 406 | 908 to 941 / 397 to 432 |
| 64 logs, one run on 6 shared cores, with only the turns | 966 / 442 | 853 / 422 |

One flood of 90 s on 6 shared cores still reached 993 MiB. The flood's peak fell little, since freed pages fill up to 85% on purpose. The stages' worst cases still add up to more than 1 GiB, so the limit
also rests on the governor, which stops admitting large values at 75%. Compactions of large rows take no turns. A smaller share of the clients' buffers for
large values would free about 128 MiB more. We did not build it: each simple rule let slow readers or busy pipelines starve large writers.

## A node with 128 MiB

`tenfold` peaked at 148 MiB. Under a like load, 27 MiB were the program's code, and commits of 2 MiB took about 30 on their owner and holders.
One run each, on 6 shared cores:

| Step | Peak, MiB |
| --- | ---: |
| Before | 148 |
| Commits stop at 1/256 of the limit | 137 |
| And a quarter of the logs' tails (not kept) | 132, 133 |
| **Smaller commits, and no freed pages kept below 256 MiB** (a106080) | 114 |

**Wrong guess:** that the tails mattered. The node freed more between two looks of the governor than it had to spare.

**The price.** In three alternating unpaced runs of 4 KiB values, such a node's site took 6,600 to 7,400 writes a second, against 9,000 to 9,200.
`tenfold` offers more than either, so its write p99 went from 1.9 to 26 s, in two runs under unlike load from other work. Nodes of 512 MiB or more are not affected.
[One arena](one-arena.md) later removed that price.
