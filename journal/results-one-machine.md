# Results on one machine: 0.1.0, and early in 0.2.0

[Performance](../docs/reference/performance.md) has the current figures.

## Beside release 0.1.0

Commit 3697994, in turns with 0.1.0, three runs each, on an idle virtual machine with 32 AMD EPYC cores. Every write was read back.
The runs are short, and a healthy one follows its fill at once.

```sh
bench/targets.py stutter cpu --seconds 8 --fill 0.03 --harbor PROGRAM
bench/targets.py kill --victims primary-owner --fill 0 --harbor PROGRAM
```

| Load | What | This release | 0.1.0 | Aim |
| --- | --- | ---: | ---: | ---: |
| 20 + 40 nodes, 100,000 a second | Worst log's lag, p99 ms | 81, 80, 89 | 83, 111, 88 | **65** |
| | Write p99, ms | 10, 14, 15 | 16, 11, 19 | |
| A tenth stutters, and a disk is rebuilt | Worst log's lag from 10 s on, p99 ms | 64, 66, 65 | 254, 262, 262 | 1.5x healthy |
| | Write p99, ms | 10, 10, 9 | 92, 90, 92 | 2x healthy |
| A primary server is killed | Worst log's lag, ms | 145, 175, 170 | 260, 253, 277 | 200 |
| It returns | The same | 166, 199, 159 | 195, 185, 201 | 200 |
| 32 + 16 nodes, 160,000 a second | CPU a mirrored write, µs | 90, 88, 89 | 83, 82, 82 | **33** |
| | Write p99, ms | 24, 22, 27 | 17, 16, 23 | **No worse** |
| | Link bytes a write | 53, 53, 54 | 50, 50, 50 | **48** |

Bold aims are missed. [The journal](landing.md) has single runs of other nodes' deaths and pauses.

## On one machine

These figures, and the rest of this page, are of release 0.1.0.

Commit 0d883a8, on a virtual machine that ran nothing else: 32 AMD EPYC cores (family 25), and one virtual disk with ext4.
Both sites share 12 cores and that disk, and the link's round trip is 40 ms. Harbor has its default settings, with TLS and
syncs on. Every write was read back from the replica. [Bench](../docs/reference/bench.md) has the method and the peers' settings.

```sh
bench/compare.py --rows top-rate cpu --pipelines 8000 --seconds 32            # the peers ran for 16 s; synced Kvrocks for 12
bench/compare.py --rows lag worst-lag steady-cpu link-bytes --seconds 64
bench/compare.py --rows write-p99 light-lag light-cpu --seconds 12
bench/compare.py --rows catch-up --seconds 8
bench/compare.py --rows wide-rate wide-cpu --pipelines 8000 --seconds 20
bench/compare.py --rows disk-bytes kept-bytes                                 # 300 s; at c5c346c, on another, busy machine
```

Harbor's ranges are of 6 runs at the top rate, 3 at 50,000 a second and 18 at 5,000. Other figures are of one run, and the peers took turns with
Harbor on one machine. Targets are set against Kvrocks with no sync on its primary. Figures marked † were last measured at 2d61f3a, on the same kind of machine.

| What | Harbor | Valkey 9.1 | Kvrocks 2.14, no sync | Kvrocks, synced | Target | Result |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| Top rate of one log, lag under 1 s | 446,000 to 494,000 | 307,000 | 131,000 | 46,000 † | Twice Kvrocks's, and above Valkey's | Met |
| CPU µs per mirrored write in that run | 12.5 to 13.2 | 7.2 | 42 | 92 † | Half of Kvrocks's; then Valkey's | Met; **missed** |
| Top rate of 32 cores, with 8 logs | 1,740,000 | | | | 1 million | Met, but in a run too short to settle |
| Worst log's lag at 50,000 a second, p99 ms | 50 | 128 | 79 | | 60 | Met |
| Lag per write in that run, p99 ms | 51 | 108 | 80 | | 60 | Met |
| CPU µs per mirrored write in that run | 49 to 51 | 24 | 57 | | | |
| Write latency at 5,000 a second, p99 ms | 2.5 to 2.9; 3.3; 5.7 | 1.8 | 0.4 | 1.7 | 3 | Met in 16 runs; **missed in two** |
| Worst log's lag in that run, p99 ms | 54 to 58 | 63 | 49 | 52 | | |
| CPU µs per mirrored write in that run | 273 to 339 | 139 | 120 | 209 | | |
| Link bytes per 170-byte write | 48 | 199 | 216 | | A third of the best peer's | Met |
| Catch-up over 50 Mbit/s, writes a second | 111,000 | 15,400 † | 28,900 † | | 2.5 times the best peer's | Met |
| DR disk bytes per write | 141 | 138 † | 344 † | | Half of Kvrocks's | Met |
| The same, after a checkpoint | 53 | | | | | |

- The peers have done better on another such machine: Valkey took 368,000 a second at 5.7 µs, with a lag of 99 ms, and Kvrocks 146,000 at 38 µs.
- The figures depend on a quiet host. With busy neighbours, c5c346c had a top rate of **324,000** at 20 µs. On 8-core machines whose host is shared
  and backs their memory lazily, [lag at 50,000 a second](fresh-pages.md) was **58 to 87 ms** at p99.
- Unsynced Kvrocks outran its replica by over a second. Its top rate comes from paced runs, and may be understated by 5%.
- The cap allows Valkey to catch up at 31,000 a second, which another run reached. Harbor's rate is 3.5 times that.
- Most of the slowest writes [meet DR's syncs](write-latency.md) on the shared disk and cores. The two runs that missed came just after
  runs that wrote gigabytes, but so did four that met the target; the cause is not known. Nine of the 18 runs are of e4d9b6e.
- Over an 80 ms link, the worst log's lag at 50,000 a second was 93 ms at p99 (`--rtt-ms 80`, 10 s). †

### Whether the runs have settled

Each figure is for a quarter of one run. The table above takes CPU, top rates and disk from the last two.

| Run | Measure | 1 | 2 | 3 | 4 |
| --- | --- | ---: | ---: | ---: | ---: |
| One log's top rate, 32 s | Thousand writes a second | 509 | 500 | 498 | 483 |
| | CPU µs per write | 7.8 | 10.5 | 12.1 | 14.4 |
| | Bytes written per write, on all 22 disks | 463 | 544 | 681 | 725 |
| 8 logs, 20 s | Thousand writes a second | 1,877 | 1,908 | 1,955 | 1,517 |
| 50,000 a second, 300 s | Bytes written per write | 896 | 1,106 | 1,502 | 1,064 |
| | DR disk bytes per write so far | 223 | 162 | 155 | 126 |
| The same, Kvrocks with no sync † | DR disk bytes per write so far | 405 | 357 | 347 | 342 |

At one log's top rate, compaction runs through the second half, of 16 million writes in all. Costs still rise as the
[tree deepens](busy-logs.md), and one of terabytes will not take this rate. The runs at 50,000 a second have a flush every 5 s, and a compaction
on each site. Those at 5,000 end before the first flush, unlike the run on [capped disks](#capped-disks).

DR disk per write is still falling at 300 s, since journals and the retained log do not grow with the data. In runs of a few
seconds they dominate, and Harbor misses this target.

### Where a peer is ahead

- **CPU.** Valkey uses about half as much; it keeps one copy, in memory, and compacts no tables. At low rates Kvrocks
  uses less too. A Harbor commit is synced on 3 nodes and then on 14, [however few writes it holds](cpu-per-commit.md).
- **Write latency.** Harbor waits for the slowest of three synced copies, on a disk that it shares here with DR. The peers
  wait for one copy, or none.
- **Lag on a quiet log.** Kvrocks ships at once, and Harbor gathers small batches for up to 15 ms.
- **Disk, with little data.** The 18 DR nodes start with about 80 MB of journals and other fixed files.

### Capped disks

One run of commit d0f0385 on [separate machines](results-at-scale.md#the-machines), one for each node: 40 primary nodes with 2 cores, and 20 DR nodes with 4.
After 15 GB of other data, each log took 5,000 writes a second for 270 s, which is Tidewater's rate. The link was 40 ms and 200 Mbit/s.
From second 65, every disk was capped at 3,000 IOPS and 125 MiB/s. One DR machine was marked slow throughout.

| Seconds | | Write p50 / p99, ms | Lag per write, p99 | Worst log's lag: p99, max | Target for it |
| --- | --- | ---: | ---: | ---: | --- |
| 0 to 64 | No cap | 8.6 / 38 | 122 | 164, 213 | |
| 67 to 180 | Capped | 8.6 / 23 | 107 | 152, 235 | p99 250: met |
| 180 | A DR node is killed and wiped | | | 525 at most | 1 s: met |
| 184 to 210 | It is rebuilt | 8.4 / 23 | 120 | **260**, 443 | p99 250: **missed** |
| 225 | A primary server is killed | | | 437 at most | 1 s: met |
| 255 | A primary server is paused | | | 2,107 at most | 3 s: met |

![Lag over that run, with its faults](images/capped-disks.png)

The primary was then killed, which is the plot's last step, and 4 DR nodes too. Promotion took 0.6 s, and all 53,777,039 covered writes were read back.
Disks averaged 1,650 writes a second on the primary and 2,100 on DR, with or without the cap. On these machines, whose tunnels take 2 ms for a round trip, write p99 is far from 3 ms either way.
During the fill, at 300 MB/s with no cap, the worst log's lag reached 11 s or more, while that DR machine was found to be slow.

The same caps on one machine, at 2d61f3a, with 8 + 16 nodes on all cores and no compaction. Each node has its own ext4 disk, a loop device in memory.

```sh
python3 -m testkit.testbed.capped_disks /dev/shm/bed out --seconds 15 --iops 0 3000 3000 3000
```

| Every disk of both sites | Write p50, ms | Write p99 | Worst log's lag, p99 | At most | Writes a second on a primary disk | On a DR disk |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| No cap | 2.6 | 6.9 | 60 | 65 | 3,300 | 410 |
| 3,000 IOPS and 125 MiB/s | 2.8 to 2.9 | 7.3 to 11.8 | 63 to 73 | 78 to 101 | 2,500 | 420 to 430 |

All writes were acknowledged in time, and read back. Write p99 **misses** 3 ms on this testbed, with or without the cap. A disk that
has stalled [spaces its syncs](sync-spacing.md) to stay under the cap. At 33dbf0c, in runs of 8 s with commit intervals on either side of the default,
p99 under the cap was 5.0 to 8.6 ms.

### Lag against load

![The worst log's lag against the offered load](images/lag-against-load.png)

One log, and one run of 4 s for each point, so with no compaction: `bench/compare.py --rows --seconds 4 --sweep RATE...`.
The peers are probed every 10 ms here, which overstates their lag by up to that much.

### Trading lag for CPU

A longer `mirror.batch_interval` or `log.commit_interval` saves CPU and disk operations. The journal has the figures:
[pacing](commit-pacing.md), [many logs on a node](sharing-commits.md),
[compression](compression.md), [slow holders](slow-holder.md), and the
[first version](baseline.md).
