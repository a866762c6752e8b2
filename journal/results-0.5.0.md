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

## The second series: 7de07ea6

This ran on another such machine, in turns. **No figure is of the release's very last commit:** later ones changed how often an heir is sent a tail, which receipts count for a wait, a rewrite of keys, and pacts after a restore of etcd.
No answer was wrong. Under 1% was withheld, except in 0.4.1's second turn (2.3% in `stall_lag.py`) and the new build's third (7.7% there, and 2.5% in `promoted.py`).

### `bench/stall_lag.py --dir /dev/shm`

To fit the time, four pairs of one build ran at once, on eight cores each: `roles`; `owner failover`; `healthy resume`; and `link disaster`. Their data was in memory. Semicolons part the turns, whose seeds were 1, 2 and 3.

| What | 0.4.1 | New |
| --- | --- | --- |
| A primary owner stops for 50, 120, 250: exposure | 73, 152, 283; 72, 152, 291; 68, 147, 283 | 28, 28, 28; 27, 28, 28; 30, 28, 31 |
| A primary lander stops for 50, 120, 250: exposure | 39, 37, 41; 40, 43, 40; 39, 40, 39 | 26, 26, 29; 28, 28, 26; 62, 29, 28 |
| A primary holder stops for 50, 120, 250: exposure | 37, 38, 39; 40, 40, 38; 41, 39, 38 | 27, 29, 27; 27, 28, 28; 27, 29, 27 |
| A DR lander stops for 50, 120, 250: exposure | 77, 87, 89; 74, 87, 90; 71, 88, 86 | 29, 29, 28; 28, 27, 28; 29, 29, 41 |
| A DR owner stops for 50, 120, 250: exposure | 37, 39, 39; 38, 38, 40; 39, 38, 40 | 27, 28, 28; 30, 29, 26; 27, 32, 33 |
| A DR holder stops for 50, 120, 250: exposure | 38, 38, 39; 38, 40, 43; 41, 38, 39 | 26, 26, 28; 27, 27, 27; 29, 31, 28 |
| The client stops for 50, 120, 250: exposure | 39, 41, 37; 38, 40, 41; 39, 40, 39 | 27, 27, 29; 28, 28, 27; 28, 33, 29 |
| A primary owner stops for 50, 120, 250: *any* | 101, 172, 309; 100, 180, 311; 96, 174, 306 | 49, 53, 55; 49, 55, 50; 51, 57, 52 |
| A primary lander stops for 50, 120, 250: *any* | 62, 59, 63; 60, 63, 60; 59, 60, 59 | 50, 56, 50; 55, 53, 48; 82, 51, 53 |
| A primary holder stops for 50, 120, 250: *any* | 58, 60, 59; 60, 60, 59; 61, 59, 59 | 51, 50, 55; 50, 50, 50; 51, 56, 55 |
| A DR lander stops for 50, 120, 250: *any* | 97, 109, 110; 94, 110, 112; 91, 113, 106 | 64, 51, 51; 49, 53, 53; 50, 52, 82 |
| A DR owner stops for 50, 120, 250: *any* | 59, 59, 59; 59, 59, 58; 61, 59, 60 | 50, 51, 51; 50, 51, 51; 54, 57, 59 |
| A DR holder stops for 50, 120, 250: *any* | 58, 61, 59; 66, 62, 63; 61, 59, 59 | 51, 48, 56; 52, 49, 52; 53, 54, 55 |
| The client stops for 50, 120, 250: *any* | 103, 169, 303; 100, 161, 310; 98, 165, 306 | 90, 161, 296; 91, 165, 295; 88, 167, 289 |
| A primary owner stops for 50, 120, 250: *owner* | 101, 172, 309; 100, 180, 311; 96, 174, 306 | 92, 167, 297; 91, 157, 287; 91, 164, 291 |
| A primary lander stops for 50, 120, 250: *owner* | 62, 59, 63; 60, 63, 60; 59, 60, 59 | 50, 56, 50; 55, 53, 48; 82, 52, 53 |
| A primary holder stops for 50, 120, 250: *owner* | 58, 60, 59; 60, 60, 59; 61, 59, 59 | 51, 50, 55; 50, 50, 50; 51, 56, 64 |
| A DR lander stops for 50, 120, 250: *owner* | 97, 109, 110; 94, 110, 112; 91, 113, 106 | 64, 51, 52; 49, 53, 53; 54, 52, 92 |
| A DR owner stops for 50, 120, 250: *owner* | 59, 59, 59; 59, 59, 58; 61, 59, 60 | 50, 51, 54; 50, 51, 51; 54, 62, 59 |
| A DR holder stops for 50, 120, 250: *owner* | 58, 61, 59; 66, 62, 63; 61, 59, 59 | 51, 49, 56; 52, 49, 52; 53, 54, 55 |
| The client stops for 50, 120, 250: *owner* | 103, 169, 303; 100, 161, 310; 98, 165, 306 | 90, 163, 297; 91, 165, 295; 88, 167, 297 |
| An owner stops for 250, 16 times: exposure median, worst | 276, 291; 281, 288; 277, 288 | 29, 68; 29, 66; 27, 77 |
| An owner stops for 250, 16 times: *any* median, worst | 303, 313; 309, 310; 300, 310 | 53, 295; 56, 253; 51, 102 |
| An owner stops for 250, 16 times: *owner* median, worst | 303, 313; 309, 310; 300, 310 | 293, 302; 296, 307; 293, 300 |
| An owner is killed, three times: exposure | 91, 84, 116; 107, 113, 129; 41, 86, 105 | 32, 32, 30; 31, 36, 36; 31, 55, 102 |
| An owner is killed, three times: *any* | 169, 152, 184; 160, 165, 199; 121, 153, 174 | 56, 65, 61; 65, 66, 62; 55, 78, 132 |
| An owner is killed, three times: *owner* | 169, 152, 184; 160, 165, 199; 121, 153, 174 | 122, 168, 139; 118, 192, 155; 150, 156, 554 |
| An owner is killed, three times: longest write | 79, 103, 154; 100, 119, 247; 102, 131, 129 | 78, 91, 111; 50, 119, 75; 75, 73, 450 |
| An owner is killed, three times: unknown outcomes | 48, 40, 36; 28, 40, 88; 44, 40, 36 | 8, 44, 28; 20, 48, 48; 36, 32, 140 |
| An owner goes silent, three times: exposure | 423, 40, 42; 501, 42, 410; 40, 443, 466 | 36, 34, 32; 30, 33, 36; 90, 47, 52 |
| An owner goes silent, three times: *any* | 492, 517, 489; 553, 588, 479; 407, 495, 542 | 63, 64, 59; 54, 57, 56; 131, 70, 72 |
| An owner goes silent, three times: *owner* | 492, 517, 489; 553, 588, 479; 407, 495, 542 | 500, 424, 477; 567, 486, 478; 405, 448, 612 |
| An owner goes silent, three times: longest write | 96, 74, 92; 273, 24, 106; 73, 116, 80 | 40, 60, 59; 25, 44, 32; 104, 216, 44 |
| An owner goes silent, three times: unknown outcomes | 1400, 1608, 1508; 1428, 2108, 1404; 1304, 1408, 1624 | 1556, 1324, 1532; 2120, 1420, 1424; 1348, 1316, 1936 |
| Healthy: exposure p50, p99 | 29, 38; 30, 41; 29, 39 | 23, 29; 23, 29; 23, 29 |
| Healthy: *any* p50, p99 | 51, 59; 50, 62; 51, 61 | 45, 53; 45, 55; 44, 53 |
| Healthy: *owner* p50, p99 | 51, 59; 50, 62; 51, 61 | 45, 53; 45, 55; 44, 54 |
| Healthy: write p50, p99 | 2.5, 6.3; 2.9, 8.1; 2.6, 7.1 | 4.3, 14.5; 4.7, 17.4; 4.7, 12.9 |
| Healthy: unknown outcomes | 0; 0; 0 | 0; 0; 0 |
| Healthy: CPU µs on the primary, DR | 88, 27; 92, 27; 92, 28 | 84, 62; 75, 63; 78, 63 |
| Healthy: link bytes | 54; 54; 54 | 100; 105; 105 |
| An heir takes a write after a kill | 130, 254, 195; 322, 302, 366; 147, 163, 252 | 95, 150, 71; 76, 98, 77; 410, 121, 163 |
| After a silence | 555, 545, 485; 639, 543, 607; 597, 560, 555 | 499, 539, 421; 435, 424, 356; 581, 425, 471 |
| Tight link: exposure p50, p99 | 45, 295; 46, 279; 46, 311 | 47, 227; 49, 582; 48, 307 |
| Tight link: *any* p50, p99 | 67, 315; 67, 299; 67, 336 | 68, 250; 71, 598; 70, 328 |
| Tight link: *owner* p50, p99 | 67, 315; 67, 299; 67, 336 | 68, 250; 71, 598; 70, 328 |
| Tight link: write p50, p99 | 2.9, 7.1; 3.1, 9.7; 3.2, 10.0 | 3.7, 11.1; 2.9, 14.8; 3.5, 11.7 |
| Tight link: unknown outcomes | 0; 0; 0 | 0; 0; 0 |
| Tight link: bytes a write | 57; 57; 57 | 58; 59; 58 |
| A round trip of 300: write p50, p99 | 2.9, 6.7; 2.7, 7.2; 3.1, 9.6 | 3.4, 10.5; 3.2, 10.5; 2.6, 9.0 |
| A cut link: write p50, p99 | 2.5, 5.4; 2.5, 5.4; 2.8, 6.5 | 3.3, 11.4; 2.8, 7.9; 3.7, 15.7 |
| All primary nodes die: acknowledged writes that DR lacks | 56, 168, 56; 236, 228, 48; 392, 224, 232 | 56, 0, 0; 112, 0, 0; 0, 0, 0 |
| Those that the bench saw exposed | 54, 168, 56; 232, 228, 48; 392, 224, 232 | 56, 0, 0; 112, 0, 0; 0, 0, 0 |

### `bench/promoted.py`

| Turn | Write: p50; p99 | Read p99 | Busiest over mean | CPU µs | Moves: settling; later | Check |
| --- | --- | ---: | ---: | ---: | --- | --- |
| 1 | 23; 170 | 130 | 1.11 | 31.6 | 1; 0 | Passed |
| 2 | 21; 98 | 125 | 1.07 | 33.2 | 5; 0 | **Failed: not every request was answered.** The client had four errors of silence from each of two nodes. |
| 3 | 93; **9,175** | 868 | 1.09 | 36.6 | 2; 6 | Passed |

Every acknowledged write was read back in all three. The machine at half speed ended with no log each time. Neither the failure nor the 9 s is traced.

**0.4.1 has no figure, by my mistake.** Its three runs ended in the read-back, since `Rig.check` uses the servers' program, which cannot read a later client's record. I had not rehearsed that pairing. It is not mended.

### One log, beside the first working version

`bench/compare.py --systems harbor --rows steady-cpu write-p99 --seconds 6`, and `bench/targets.py rate --seconds 4 --no-peers`.

| What | 7516622 | 0.4.1 | New |
| --- | --- | --- | --- |
| Thousands a second, 2,048 in flight | 357, 367, 375 | Not run | 417, 362, 382 |
| 16,000 in flight | 494, 561, 523 | Not run | 675, 734, 702 |
| The worst lag meanwhile, at most | 100, 101, 93 | Not run | 174, 168, 168 |
| At 50,000 a second: CPU µs | 42.7, 41.9, 43.3 | 40.3, 40.9, 38.2 | **51.0, 49.9, 54.9** |
| *owner*, p99 | 53, 56, 54 | 61, 61, 62 | 50, 49, 50 |
| Link bytes | 48.4, 48.4, 48.4 | 48.2, 48.4, 48.2 | 52.5, 52.4, 51.8 |
| At 5,000 a second: CPU µs | 402, 399, 409 | 255, 263, 243 | **393, 389, 471** |
| Write p99 | 2.7, 2.5, 2.8 | 4.4, 4.1, 3.7 | **4.5, 4.7, 6.3** |
| *owner*, p99 | 47, 47, 47 | 58, 57, 57 | 48, 51, 52 |

So on one young log, the release has a third more top rate than the first version, and is dearer at 50,000 a second and slower to answer at 5,000.

### `bench/start.py`

| Nodes, build | Start; restart, s | Connections | Nodes' CPU, s |
| --- | --- | --- | --- |
| 400 + 200, new | 19.6; 28.8 | 36,758; 79,024 | 306; 611 |
| 0.4.1 | 19.4; 29.2 | 37,855; 75,788 | 334; 626 |
| New | 20.6; 28.5 | 37,406; 78,755 | 355; 611 |
| 667 + 333, new | **94.1; failed: DR had not caught up at the limit of 420** | 95,773 | 2,237 |
| 0.4.1 | 40.5; 158 | 68,115; 231,684 | 901; 3,243 |

### `bench/depth.py payments --seconds 8 --no-peers`, once

It opened 393,137 accounts a second, with a longest write of 1,008. It then took **12,067 payments a second,** at 568 µs each and with a peak of 126 MiB. For each, the owner made 79.5 file reads and the other holders 0.15, and 99 KB were read.

One run each with 15 million keys, on a machine with a load of about 180, gave 11,786 a second on 343c396a and 9,423 on 0.4.1, with 27 and 49 file reads for each. So the miss may be older than this release.
There the longest write of the fill was 14 s, against 1.4 on 0.4.1. Neither was traced.

## What got worse than on 0.4.1

None of these was profiled or traced.

- **1,000 nodes on one machine no longer restart,** in two runs of two, and their first start takes over twice as long. The cores were saturated.
  Of the last five lines of each node's log, 3,886 of about 5,000 said that a node of the other site "does not answer directly, so calls to it go through another node". My guess is that [detours](detours.md) add load when all nodes are late alike. Try a run without them first.
- **Payments on 30 million keys fell to half of the target that was to be kept,** from [34,769 at 279 µs](results-0.4.0.md#features-on-builds-of-the-last-day) on a build before 0.4.0. It is one run, and 0.4.1 did not run beside it, so the loss may be older.
- **A write without reads takes 15 to 30% more CPU, and on a quiet log over 50%. It takes up to twice the link's bytes.** Where the sites were counted apart, most of the CPU was DR's. That fits [shipping before replying](shipping-before-replying.md) and [second copies](second-copies.md), which buy exposure with smaller and repeated batches.
- **With ten logs a node, the worst lag's p99 is 1.4 to 2 times as long.** The median write's lag is the same.
- **With data in memory, a write's p99 doubles,** from 6 to 8 ms to 13 to 17. On the disk it is within a tenth or so.

## Not run

Real TCP with cuts and losses, overload, repair, DR's disk bytes, backups, queues and imports. The starts have fewer than three runs of 0.4.1, and of 1,000 nodes.
