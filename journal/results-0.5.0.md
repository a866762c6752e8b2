# Results of 0.5.0 on one machine

A model ran these on virtual machines with 32 AMD EPYC cores and one disk, which ran nothing else. Every run is here, in order. [Performance](../docs/reference/performance.md) has the ranges and the targets.

The new program is that of `make optimized`. 0.4.1 is 719d3acb, built by `make` as it was released, with [the patch](../bench/commit-times-0.4.1.patch) that tells its commits' times.
The new build's scripts and client drove every build. Times are in ms. *Withheld* is the share of the CPU time that the machine's own host kept back.

**The loads last 4 to 8 s, and the rows that count compaction saw none.** The targets' terms ask for compactions, so these figures compare builds, and understate what an old store costs.

## The first series: 081fed65

This is before the release's last fixes, which were of keys, users, redirects, heirs and placement. The builds ran in turns. No answer was wrong, and no read-back failed.
Under 1.3% was withheld, except for 4.1% in the new build's first run of `reads`.

### `bench/stall_lag.py healthy confirming`, on the disk

| What | 0.4.1 | New | New, `--witness` |
| --- | --- | --- | --- |
| Exposure: p50; p99 | 25, 27, 24; 38, 37, 37 | 21, 20, 20; 27, 26, 26 | 19, 19, 20; 26, 26, 26 |
| *any*: p50; p99 | 46, 48, 45; 58, 57, 58 | 42, 41, 40; 50, 48, 48 | 41, 41, 40; 49, 48, 47 |
| *owner*: p50; p99 | The same | 42, 41, 41; 50, 48, 48 | 41, 41, 40; 49, 48, 48 |
| Write: p50; p99 | 6.3, 4.1, 6.0; 11.5, 10.5, 11.0 | 5.8, 6.8, 6.8; 11.4, 11.9, 11.8 | 7.1, 7.2, 7.2; 12.4, 12.0, 11.9 |
| CPU µs a write: primary; DR | 65, 68, 60; 34, 29, 30 | 61, 55, 56; **58, 54, 49** | 60, 62, 54; 54, 59, 50 |
| Link bytes a write | 54, 54, 53 | **95, 91, 63** | 60, 73, 60 |
| Confirmed singly: p50; p99 | 45.1, 45.1, 45.1; 58.9, 52.2, 54.3 | 44.5, 45.1, 45.1; 50.2, 50.2, 50.7 | 45.1, 45.1, 45.1; 50.7, 51.2, 50.2 |
| Confirmed under load: p50; p99 | 54.3, 53.8, 54.8; 63.5, 63.0, 65.5 | 49.7, 51.2, 51.2; 56.3, 56.3, 56.8 | 51.2, 50.7, 50.7; 56.8, 56.3, 56.3 |

`link` ran once, on the new build. On the tight link a write took **58 bytes**, exposure was 35 at p50 and 152 at p99, and *any* was 56 and 178.
A write's p50 and p99 were 6.7 and 11.5 there, 7.5 and 12.3 with a round trip of 300 ms, and 6.2 and 11.3 with the link cut.

### `bench/targets.py reads --seconds 8 --fill 0.1`

| What | 0.4.1 | New | New, `--encrypt` |
| --- | --- | --- | --- |
| Mixed: CPU µs | 65.4, 64.2, 64.8 | **82.2, 74.5, 71.6** | 70.4, 76.4, 69.3 |
| Of that, DR's | 14.0, 13.7, 13.7 | 22.0, 21.2, 19.5 | 19.9, 21.9, 18.2 |
| *owner*, p99 | 75, 72, 69 | 92, 58, 59 | 91, 66, 58 |
| Write: p50; p99 | 9.0, 9.0, 9.0; 34, 26, 23 | 15.7, 9.7, 9.7; 47, 26, 25 | 9.7, 10.0, 9.6; 103, 28, 23 |
| Link bytes | 64, 64, 64 | **130, 134, 110** | 130, 135, 76 |
| With reads: CPU µs | 131, 125, 124 | 95.2, 88.1, 85.5 | 94.4, 89.6, 83.7 |
| *owner*, p99 | 76, 96, 93 | 81, 70, 63 | 73, 68, 70 |
| Write: p50; p99 | 11.7, 17.9, 15.6; 35, 53, 48 | 14.2, 10.6, 9.9; 42, 36, 26 | 11.5, 10.6, 10.0; 46, 30, 36 |
| Read p99 | 7.1, 15.0, 14.1 | 24.1, 18.2, 17.4 | 21.0, 19.7, 16.9 |
| Link bytes | 64, 64, 64 | 132, 133, 119 | 134, 135, 80 |

### `gets` and `logs`, with the same options

| What | 0.4.1 | New |
| --- | --- | --- |
| CPU µs a `GET` | 477, 390, 437 | 76, 128, 89 |
| Its p50; p99 | 0.89, 0.89, 0.92; 2.8, 2.6, 2.6 | 6.5, 6.5, 6.9; 13.4, 13.7, 13.3 |
| A lone reader's p50 | 0.52, 0.48, 0.48 | 0.34, 0.35, 0.34 |
| 320 logs, a connection to each: CPU µs | 174, 169, 170 | 148, 156, 160 |
| *owner*, p99 | 120, 118, 186 | **217, 223, 266** |
| Write: p50; p99 | 41, 32, 34; 97, 87, 80 | 33, 33, 36; 87, 79, 94 |
| Link bytes | 68, 70, 70 | 118, 107, 125 |
| A connection to each node: CPU µs | 140, 137, 138 | 133, 141, 137 |
| *owner*, p99 | 108, 100, 110 | **156, 166, 217** |
| One write's lag: p50; p99 | 61, 60, 63; 94, 86, 105 | 61, 63, 64; 112, 112, 145 |
| Write: p50; p99 | 23, 17, 23; 69, 46, 75 | 23, 23, 30; 57, 56, 84 |
| Link bytes | 72, 72, 71 | 127, 127, 129 |

A `GET`'s cost is the difference between two loads of 8 s, times ten, so it is noisy. It includes the time until a node begins to gather reads, which [the earlier 54 to 71 µs](cheap-reads.md#the-designs) left out.

### Beside Valkey 9.1 and Kvrocks 2.14

`bench/targets.py rate --seconds 4`, and `bench/compare.py` with `--rows read-rate --seconds 4` and `--rows steady-cpu --seconds 6`. Rates are in thousands a second.

| What | New | Valkey | Kvrocks, no sync on its primary | Kvrocks |
| --- | --- | --- | --- | --- |
| 2,048 in flight | 423, 458, 439 | 273, 296, 250 | 137, 163, 140 | |
| 16,000 in flight | 655, 734, 648 | 299, 345, 320 | 155, 187, 143 | |
| The worst lag meanwhile, at most | 160, 163, 186 | | | |
| Ten reads a write | 901, 977, 828 | 748, 834, 867 | 587, 646, 625 | 366, 378, 365 |
| CPU µs a request then | 6.3, 6.3, 6.8 | 1.6, 1.4, 1.3 | 8.2, 7.6, 8.0 | 15.6, 15.2, 15.4 |
| At 50,000 a second: CPU µs | **59.3, 49.9, 51.7** | 19.4, 19.4, 20.5 | | |
| *owner*, p99 | 49.7, 49.7, 51.2 | 49.7, 49.7, 51.7 | | |
| Link bytes | 51.5, 53.0, 52.0 | 199, 199, 199 | | |

Turn by turn, the top rate is 2.19, 2.13 and 2.03 times Valkey's. With reads it is 2.3 to 2.6 times that of a Kvrocks that syncs, and 1.3 to 1.5 times that of one that does not.

### `bench/start.py`, once each

| Nodes | Seconds | Connections | Nodes' CPU, s | Marked down; logs handed over |
| --- | ---: | ---: | ---: | --- |
| 400 + 200: start | 22.0 | 40,859 | 388 | 2; 4 |
| Restart | 35.7 | 82,536 | 778 | 9; 36 |
| 667 + 333: start | **110** | 105,675 | 2,670 | 2; 162 |
| Restart | **Failed: DR had not caught up at the limit of 240** | | | |

## What got worse than on 0.4.1

None of these was profiled.

- **A write without reads takes 15% more CPU, most of it on DR, and up to twice the link's bytes.** That fits [shipping before replying](shipping-before-replying.md) and [second copies](second-copies.md), which buy exposure with smaller and repeated batches. Twice the bytes suggests that nearly every batch is copied where the link has room.
- **With ten logs a node, the worst lag's p99 is 1.4 to 2 times as long.** The median write's lag is the same.
