# Results of repair in 0.1.0

[Performance](../docs/reference/performance.md) has the current figures.

## Lag during a rebuild

20 DR nodes, each on its own [virtual machine](results-at-scale.md#the-machines) of 4 cores, with a 1 Gbit/s card and a disk capped at 3,000 IOPS and 125 MiB/s.
Each holds 2 to 3 GB, dropped from its page cache. 40 primary nodes take 200,000 writes a second, which is Tidewater's rate for each
node; the link is 40 ms and 200 Mbit/s. A node is killed, wiped, and evicted 4 s later. One run each, on commit 471aa12 unless stated, with
Hitchhiker's piggybacks. Every write was read back, except in the case with no rebuild of four nodes. [The testbed](../testkit/testbed/README.md) runs the same cases on one machine.

| Case | Worst log's lag, p99 / max ms | MB/s read for each survivor | Result |
| --- | ---: | ---: | --- |
| No rebuild | 112 / 142 | | |
| One node lost | 142 / 208 | 25 | Met |
| The same on d63ed86, just after the fill, when p99 was 347 with no rebuild | 248 / 358 | 24 | Barely met |
| With no budget, on d63ed86: `lag_target = "1000h"`, `floor_rate = "10GB/s"` | 128 / 139 | 73 | |
| Four nodes lost; 2.9 bytes read per byte | 186 / 247 | 43 | Met |
| Four nodes down and not evicted, so with no rebuild | 352 / 536 | | **Over the target** |
| One helper's disk at a tenth of the speed; 8.9 bytes read per byte | 137 / 192 | 32 | Met |
| During catch-up from a 20 s cut | Caught up in 13 s, or 2.5x | 22 | Met; repair slows meanwhile |

The target is a p99 of 250 ms while 8 TB are rebuilt on 200 nodes in 4 hours. That took 20 MB/s in these runs, and takes 13 with layered piggybacks.
Rates are for the first 95% of the bytes.

With layered piggybacks, only the loss of one node has run on separate machines, [with a p99 just over the target](results-one-machine.md#capped-disks). It read 7.7 bytes
for each, around a slow node. On the testbed, with 20 cores, 400 MB a node and 50,000 writes
a second, six rebuilds of one node on 6b9c5af had a p99 of 73 to 201 ms, and read 17 to 27 MB/s for each survivor. The two worst shared their cores with other work.
Where CPU is short, this coding [may cost more lag](table-coding.md#lag-under-load) than Hitchhiker's.

### With and without scheduling

On those machines the workers' windows alone protected lag. So *off* here is a build with neither budget nor windows.
Both are commit 6388ae9, one run each, on 6 cores of a busy machine. [The testbed](../testkit/testbed/README.md#lag-during-a-rebuild) had cards, disks and
`repair.floor_rate` at a quarter of the sizes above, and 10,000 writes a second. The windows do not shrink with the cards, so even *on* is over 250 ms.

| | On | Off |
| --- | --- | --- |
| Worst log's lag before, p99 ms | 97 | 102 |
| During the rebuild, p50 / p99 | 95 / 291 | 434 / 1,245 |
| The rebuild took | 29 s | 14 s |
| | ![Lag, repair and backlog with scheduling](images/rebuild-on.png) | ![The same without it](images/rebuild-off.png) |

## An idle rebuild

20 DR hosts on the testbed, with 700 MB each, disks of 125 MiB/s and 100 writes a second, on 32 cores that ran nothing else.
Reads were counted at the disks, every 0.3 s.

| Cards | Runs | MB/s read for each survivor, once under way | Over the first 95% of the bytes | Worst log's lag, p99 ms | Bound by |
| --- | ---: | ---: | ---: | ---: | --- |
| 10 Gbit/s | 1 | 123 or more | 86 | 59 | The disks |
| 1 Gbit/s | 2 | 92 and 97 | 68 and 67 | 127 and 113 | Queues at the cards, which allow 125 |

These rebuilds last 2 to 3 s, of which the budget takes 0.6 s to grow. With 1 Gbit/s cards, a quarter of their speed is **not used**:
filling them takes queues that [put lag over its target](repair-pace.md#what-limits-an-idle-rebuild).

## CPU

Harbor rebuilds **2.8 times** as much as SeaweedFS for each CPU-second, which **misses** the target of 4.

`bench/repair.py --peers PREFIX --megabytes 6000 --fill-rate 250 --cores 20 --runs 5` stores 6 GB in each system and loses a node's share of it,
with no other load. Commit c5c346c, on a 32-core AMD EPYC (family 25) virtual machine that ran nothing else, though its host was partly busy.

| | Harbor, a node restarts empty | A node is evicted | 4 restart empty | SeaweedFS 4.18 |
| --- | ---: | ---: | ---: | ---: |
| Rebuilds | 5 | 1 | 1 | 5 |
| MB rebuilt | 453 to 479 | 552 | 1,889 | 601 |
| Bytes read per byte, counted at the helpers; the target is 7.6 | 4.67 to 4.79 | 4.75 | 3.33 | not counted |
| MB rebuilt a second | 287 to 310 | 335 | 550 | 28 to 50 |
| MB rebuilt per CPU-second: median (range) | 43 (40 to 44) | 45 | 47 | 15.4 (14 to 18) |

| CPU counts | Harbor | SeaweedFS |
| --- | --- | --- |
| Processes | All 18 nodes, and etcd | The master and 14 volume servers |
| Encryption | TLS on every byte | None |
| Checking | Each cell read, and the result against the writer's checksums | None: a flipped byte is rebuilt wrongly |
| Starting the emptied node | Yes; not in the column for an eviction | No |

Most of Harbor's CPU moves nearly five bytes through TLS and the kernel for each one rebuilt. Decoding and checksums take under a tenth.

- Under load a rebuild reads in small pieces, to spare lag, and gets about a third less from a CPU-second. That was measured on a shared machine.
- OpenSSL 3.6 in place of Debian 12's 3.0 gained a tenth, with Hitchhiker. It encrypts four times as fast on a processor with AVX-512.
- These rebuilds last under 2 s, from the page cache, and end while the budget is still growing. The rates are not a disk's or a network's limit.

A log of 140,000 extents on 200 nodes costs its owner 0.6 s of CPU to survey after a takeover, 0.25 s to assess a node's
loss, and 0.4% of a core to watch. That is in simulation, with empty nodes:
`build/repair_test --gtest_also_run_disabled_tests --gtest_filter='*LargeLog'`.
