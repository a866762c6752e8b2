# Results of 0.4.0 on one machine

Each lettered host is a virtual machine with 32 AMD EPYC cores and one disk, which ran nothing else. *Withheld* is the share of its CPU time that its own host kept back.
The programs were built elsewhere and copied there. The new build's scripts and client drove both builds. 05096af is 0.3.0. Every run is here.

**Most rows have one short run, where three were wanted.** The final build came late, and time ran out.

## The targets

Figures of 05096af in brackets are from when the targets were set. Time ran out before they could be measured again.

| Target | 0.4.0 | 05096af | Verdict, and a miss's cause |
| --- | --- | --- | --- |
| 400 + 200 start and restart in 30 s | 25; 34 | Not up in 60 s | Met; missed. [Handshakes fill the cores](large-starts.md#what-a-restart-waits-for). |
| 667 + 333 in 90 s | 40; stopped after about a minute | (Not up) | Met; not shown, and [missed before](large-starts.md#what-a-restart-waits-for) |
| 4,096 logs in 90 s | Not up when stopped, after about 45 s | (Not up) | Not shown, and [missed before](many-logs.md#at-full-size) |
| Connections and etcd calls grow as N^1.2 | Start 1.15, 0.77; restart 1.18, 1.35 | 1.78, 0.86; 1.58, 1.14, up to 150 nodes | Missed by a restart's etcd calls; not traced. `recover` was not run. |
| Blind CPU halved | 42 to 47 µs | 63 to 77 | Missed: 1.5x by the medians. See [what was not done](shared-commits.md#not-done). |
| Mixed CPU 2.5x less | 50 to 57 | 103 to 115 | Missed: 2.0x. The same. |
| Write p99 no worse, and then 10; 15 ms | 17 to 21; 27 to 45 | 22 to 38; 23 to 37 | Only blind is no worse. The worst node's syncs took up to 20 to 50 ms at p99. |
| 320 logs within 1.25x | 115 to 122 µs; 211 to 213 ms | (148 to 160; 5 to 14 s) | Missed: 2.1x; 2.9x. See [many logs](many-logs.md#under-load). 4.3% was withheld. |
| The promoted site within 1.25x | Write p50 0.96x; CPU 1.23x | (9 ms; 78 µs) | Met, but its base of 7.3 ms was not compared with 05096af's |
| One log's CPU below Valkey's | 41 µs; Valkey 21 | (45) | Missed. Not profiled; each commit is synced on 17 nodes, and Valkey's on two. |
| Write p99 at 5,000 within 1.5x of Valkey's | 5.0 ms | (7.9; Valkey 2.9) | Missed against that earlier figure; not traced |
| One log, mixed, 350,000 | 395,000 with 16,000 in flight; 173,000 with 2,048 | (88,000 to 173,000) | Met only with the deeper pipeline |
| 400 + 200 under load, 150 ms | 410, and the load fell behind | (Not up) | Missed. Syncs of the one disk took up to 500 ms. |
| Overload: 90% done, none unknown or shunned, 1 s | 113%; none; 770 ms | (49 to 100%; 6 to 9 s) | Met in one run of only 4 s. [Earlier ones missed](twice-the-peak.md). |
| Lag of 65 ms, also with stutter | 83; 108 | 61; 60 | **Missed, and worse.** Not traced. |
| 200 ms after a kill, 700 after a pause | 199; 452 | 206; 560 | Met |
| Twice Valkey's top rate | 2.14x | Not run | Met |
| 53 link bytes | 52.2 to 52.6 | 52.9 to 54.5 | Met |
| 4.75 bytes read for each rebuilt | 4.71 on average; 7.4 with a new site's history | Not run | Met for tables only, on an earlier build |
| 25,000 payments on 30 million keys in 128 MiB | 34,769, with a peak of 146 MiB | Not run | The rate is met, on an earlier build |
| Catch-up at 2x, during a rebuild | 4.2x, with no rebuild | Not run | Shown in part, on an earlier build |
| Disks at 1.5x; the pace of repair; latency with DR cut; promotion in 10 s | | | Not run, for lack of time |

## The final build

This is the code of f8a85fc1. The load was acknowledged, and its writes were read back from DR, unless a row says otherwise.

### Lag and faults

`bench/targets.py faults --seconds 8 --fill 1 --victims primary-owner dr-owner lander`, once each on host E. Little compacted in the healthy runs, so they barely meet the terms of the targets.

| What, in ms | 05096af | f8a85fc1 |
| --- | ---: | ---: |
| Withheld, % | 1.6 | 0.2 |
| Healthy: worst log's lag, p99; at most | 61; 66 | 83; 133 |
| Lag per write: p50; p99 | 54; 63 | 52; 71 |
| Write: p50; p99 | 7.9; 14 | 8.8; 49 |
| CPU a write; of that compaction, µs | 89; 1.25 | 64; 0.02 |
| Link bytes a write | 51.9 | 52.9 |
| Worst lag when a primary owner is killed; a DR owner; a lander | 206; 89; 107 | 199; 76; 106 |
| On their return | 88; 76; 68 | 69; 74; 67 |
| When they are paused | 560; 112; 129 | 452; 90; 122 |
| On their return | 106; 69; 69 | 63; 72; 67 |
| Unknown outcomes in the kills; the pauses | 105; 2,135 | 75; 1,905 |
| A tenth stutter, and a disk is rebuilt: worst log's lag, p99; at most | 60; 64 | 108; 131 |
| The worst lag in the 10 s before those | 178 | 204 |
| Write p99 then | 14 | 29 |

The new build's healthy and stuttering p99 are worse, and that was not traced. In 8 s one hiccup of 80 ms sets the p99, so one run cannot tell a regression from a hiccup.
The six healthy runs of earlier builds below, without a branch or a backup, ranged from 61 to 108 ms.

### CPU

`bench/targets.py cpu mixed --seconds 10 --fill 0.1`, in this order. Nothing compacted. Each cell is blind; mixed.

| Host, build | Withheld, % | CPU, µs | Write p50, ms | Write p99 | Worst lag p99 | At most |
| --- | ---: | --- | --- | --- | --- | --- |
| E, 05096af | 7.5 | 77.2; 103 | 13.4; 15.6 | 37.9; 37.4 | 103; 99 | 114; 109 |
| E, f8a85fc1 | 0.3 | 46.9; 57.0 | 8.7; 9.5 | 20.7; 29.7 | 71; 73 | 85; 94 |
| E, 05096af | 0.5 | 70.7; 115 | 9.6; 10.4 | 29.9; 28.2 | 81; 84 | 104; 97 |
| F, f8a85fc1 | 0.2 | 45.8; 56.0 | 8.7; 9.7 | 17.7; 45.1 | 68; 81 | 104; 123 |
| F, 05096af | 0.3 | 63.1; 113 | 8.5; 9.1 | 21.5; 23.3 | 73; 80 | 101; 93 |
| F, f8a85fc1 | 0 | 42.0; 50.3 | 8.5; 9.1 | 17.1; 26.6 | 64; 71 | 75; 84 |

### The other rows, on host F

| Row of `targets.py` | Withheld, % | Result |
| --- | ---: | --- |
| `logs --seconds 8 --fill 0.1` | 4.3 | A connection to each log: 122 µs, write p50 54 and p99 168 ms, worst lag p99 213. To each node: 115, 37, 118, 211. |
| `overload --seconds 4` | 1.1 | A peak of 1,605,604 a second, and 1,617,633 afterwards. No false death, and no log moved. |
| `promoted single light --seconds 5` | 0 | The primary: write p50 7.3 ms, p99 14.5, 32.5 µs. Promoted: 7.0, 12.2, 40.1. One log: 40.8 µs, and Valkey 20.6; mixed 172,790 and 394,865. At 5,000: p50 2.0, p99 5.0. A lone client: 1,227. |
| `many --seconds 12` | 1.2 | **Invalid: the load fell behind.** Lag per write p50 184 and p99 410 ms; worst lag p99 516; write p99 174; 331 µs. |
| `rate --seconds 4` | 0 | Harbor, Valkey and unsynced Kvrocks: 409,236, 268,256 and 150,517 with 2,048 in flight; 656,759, 306,578 and 145,636 with 16,000. |

### Starts

`bench/start.py`. Each cell is the first start; the restart. Host D withheld 8 to 11%, and F 0.6 to 2.7%.

| Host, build | Nodes | Seconds | Connections | etcd calls |
| --- | --- | --- | --- | --- |
| D, 05096af | 50 + 25 | 5.5; 6.0 | 6,348; 9,323 | 3,839; 4,428 |
| | 100 + 50 | 11.5; 9.7 | 21,761; 27,897 | 6,980; 9,735 |
| F, f8a85fc1 | 50 + 25 | 5.8; 4.2 | 3,504; 7,009 | 3,248; 3,132 |
| | 100 + 50 | 8.0; 6.5 | 7,877; 16,441 | 5,255; 6,368 |
| | 400 + 200 | 25.1; 34.3 | 38,324; 80,729 | 16,235; 52,109 |
| | 667 + 333 | 40.4 | 67,076 | 37,220 |

## Features, on builds of the last day

These came before the last changes to failover and commits. Only the new build ran, once, unless stated.

| Host, build | Command | Withheld, % | Result |
| --- | --- | ---: | --- |
| A, 755501c1 | `targets.py agents --fill 0.5` | 4.7 | 2 GB with 1, 2 and 4 agents: backing up 342, 358 and 525 MB/s; restoring 195, 331 and 441 |
| | `moving.py` | 0 | 2 million strings: copied in 17 s, compared in 17, cutover 35 ms. My time limit cut the export. |
| | `moving.py --mixed --keys 1000000` | 0 | 10 s, 12 s, 28 ms; export 9.8 s |
| | `moving.py --shards 3` | 0 | My time limit of 60 s cut it. |
| D, f35ee878 | `moving.py --shards 3 --keys 1000000` | 0.6 | 5.5 s, 5.9 s, 36 ms; export 7.9 s |
| A, 755501c1 | `restore.py` | 0 | 200 of 200 strings: 1.1, 1.0, 1.0 s. 200 of 5 million: 2.5, 2.5, 2.0 before a checkpoint, and 1.0, 1.0, 0.9 after. 100,000: 1.8, 2.1, 2.0. My time limit cut the larger ones. |
| | `queues.py --loads zadd --sizes 1500 --seconds 6`, with 128 MiB | 0 | 143,042 a second; Kvrocks 24,555, or 75,000 unsynced |
| C, f35ee878 | The same for `lpush+rpop`, 8 s | 0 | **11,764**; 29,098; 113,367 |
| | The same for `xadd`, from 5 elements | 0 | 169,938; 32,944; 107,250 |
| B, e11a8ff8 | `targets.py branch --seconds 8 --fill 0.5 --no-check` | 1.3 | Made in 2.3, 1.9, 1.9 s after a million writes, and 2.9, 2.5, 2.8 after ten. Lag p99 75, 61, 65 ms alone, and 105, 73, 73 beside it. Under load: 2.2 s, and 1.7 for 40 s back, with lags of at most 111 and 117 ms. |
| C, f35ee878 | `targets.py backup --seconds 8 --fill 0.3 --no-check` | 0.1 | Lag p99 73, 108, 62 ms alone; 67, 74, 67 during bases; 62, 62, 61 beside a follower |
| B, e11a8ff8 | `depth.py payments ledger blind promoted --seconds 8 --no-peers` | 0 | 383,709 accounts opened a second, with a longest write of 1,010 ms. Payments 34,769 a second at 279 µs; whole ones 20,949 at 486; promoted 16,952 at 342. Peaks of 146, 157 and 124 MiB. A blind write's p99 6.0 ms. |
| | `repair.py --history --megabytes 2000 --fill-rate 100` | 0 | **7.54, 7.35, 7.40** bytes read for each; 200, 213, 211 MB/s; 28, 31, 30 MB a CPU-second. My time limit cut the rest. |
| C, f35ee878 | `repair.py --megabytes 1500 --fill-rate 100` | 0 | 4.72, 4.83, 4.58; 112, 128, 109 MB/s; 29, 33, 29 MB a CPU-second. Four nodes: 3.89, 327, 41. Evicted: 4.72, 59, 26. |
| | `compare.py --systems harbor --rows link-bytes catch-up kept-bytes --seconds 8 --disk-seconds 20` | 0 | At 50,000 a second: 48.2 link bytes, worst lag p99 60 ms, 38.7 µs. Catch-up 83,791 a second. DR's disks 243 bytes a write, and 141 after a checkpoint without history. |
| C, 05096af | The same | 0 | Worst lag p99 63 ms, about 46 µs, and about 222 bytes on disk. The script then failed, since 0.3.0 has no `history` verb. |

### Repair reads more with history

7.4 bytes for each rebuilt looked like a regression. But history keeps the log, which has the plain code and takes 10 reads, and on a new site the log is half of all bytes.
With history off, the figure is 4.7 again. The script now measures both. Where history is 2% of the disks, as is extrapolated for Tidewater, the arithmetic gives about 4.9.

### Many queues in a small memory

This is the worst gap, and it is not mended. On a busy machine, the same 1,000 lists did 19,000 and 22,000 commands a second with 128 MiB, 101,000 with 256 MiB, and 146,000 with the default.
With 128 MiB, 47% of the owner's CPU was in the kernel, mostly waking threads, against 11% with more. The likely cause is that the heads of 1,000 lists do not fit the cache, so that [each pop reads its block in the log's turn](collections.md#speed).

### Import

One Redis server was 74% busy at 150,000 keys a second, and each of the import's eight threads 13%. So that source allows about the aim of 200,000 at best. With three shards each was only 30% busy.
I guessed that the threads move in a convoy, and tried two changes on a busy machine. These are seconds to copy and compare a million keys, in turns.

| Change | Without | With |
| --- | --- | --- |
| Three shards, asked in random order | 11.4, 15.2, 11.5 | 13.4, 8.7, 9.1 |
| One server, with at most four threads asking at once | 14.0, 15.8, 14.7 | 10.0, 16.7 |

One unchanged build ranged from 5.3 to 11.0 s there for 600,000 keys. So neither gain is shown, and neither change was kept. The first deserves an idle machine.

## Earlier figures that the manual gave

### Moving in and out

`bench/moving.py` at bb167d30, from Redis 7.0 into 4 + 18 nodes with four logs. Each row is two runs on 32 cores that other work kept full, at a load average of 34 to 99. An idle machine has not been measured.

| Source, with values of 80 bytes | Copied, keys a second | Compared, keys a second | Cutover under writes, ms | Exported, keys a second |
| --- | ---: | ---: | ---: | ---: |
| One server, 2 million strings | 83,000 to 118,000 | 61,000 to 80,000 | 79 to 90 | 103,000 to 143,000 |
| One server, a million keys, a quarter of them hashes | 56,000 to 71,000 | 53,000 to 59,000 | 64 to 84 | 82,000 |
| Three shards, 2 million strings | 63,000 to 67,000 | 65,000 to 69,000 | 258 to 311 | 92,000 to 114,000 |

An import copies and then compares, so it takes the time of both. These runs miss the aim of 200,000 keys a second.

### Branches

`bench/targets.py branch --seconds 15 --no-check` measured these once, with 20 + 40 nodes on one machine of 32 cores. Its load is 100,000 writes a second.

| | Each turn |
| --- | --- |
| Making a branch, just after 2 million writes at full speed | 3.4, 3.3 and 2.7 s |
| The same after 20 million | 5.2, 4.4 and 4.4 s |
| Under the load: of the present, and of 75 s back | 2.7 and 1.7 s, with a lag of at most 163 ms meanwhile |
| The worst log's lag p99, with no branch | 88, 71 and 62 ms |
| The same beside a branch that takes a tenth of the load | 103, 71 and 78 ms |
