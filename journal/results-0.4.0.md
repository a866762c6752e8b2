# Results of 0.4.0 on one machine

Each lettered host is a virtual machine with 32 AMD EPYC cores and one disk, which ran nothing else. *Withheld* is the share of its CPU time that its own host kept back.
The programs were built elsewhere and copied there. The new build's scripts and client drove both builds. 05096af is 0.3.0. Every run is here.

**Most rows have one short run, where three were wanted.** The final build came late, and time ran out.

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
