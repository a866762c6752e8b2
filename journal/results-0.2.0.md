# Release 0.2.0 beside 0.1.0, on one machine

Commit 8621e53 and a12d0b9 in turns, 0.1.0 first, on an idle virtual machine with 32 AMD EPYC cores and one disk. Both took their load from the later `harbor bench`.
Settings are the defaults, and every write was read back from DR. All runs are shown, in order. [Performance](../docs/reference/performance.md) has the commands and aims.

The host was busy in the first round: the cores waited 282 s for it with 0.1.0 and 99 s with 0.2.0, against 7 to 24 s later. That round also ran more rows.

## 20 + 40 nodes, 100,000 a second

To save time, one fill of 2 million writes a log serves all four parts, and a fault's run was cut from 12 s to 9: the node is away for 4 s, and back for 4.
So a lag that comes later after a return is not seen. Times are in ms.

| What | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| **Healthy:** worst log's lag, p99 | 92, 74, 85 | 139, 78, 79 |
| Its maximum | 189, 103, 108 | 162, 82, 84 |
| Lag per write, p99 | 64, 65, 65 | 105, 78, 78 |
| Write p99 | 32, 19, 17 | 55, 11, 11 |
| CPU µs a write; of which compaction | 78, 76, 75; 3.8, 2.4, 2.5 | 109, 112, 118; 0.7, 0.6, 0 |
| **Stutter:** worst log's lag from 10 s on, p99 | 61, 69, 67 | 252, 336, 248 |
| Its maximum in the first 10 s | 180, 244, 184 | 342, 345, 367 |
| Write p99 | 14, 25, 17 | 100, 97, 99 |
| Compaction, µs a write | 6.7, 4.0, 2.5 | 3.8, 3.3, 2.8 |
| **Killed,** worst lag; on its return: a primary server | 178, 218, 184; 162, 88, 63 | 300, 283, 271; 224, 187, 193 |
| A DR owner | 81, 67, 63; 62, 63, 63 | 285, 266, 289; 86, 81, 74 |
| A lander | 142, 283, 147; 66, 69, 76 | |
| Another DR node | 66, 84, 69; 64, 64, 62 | 184, 105, 109; 105, 86, 74 |
| Unknown outcomes; compaction, µs a write | 80, 120, 55; 2.1, 2.3, 1.9 | 90, 85, 80; 1.5, 1.8, 0.8 |
| **Paused,** worst lag; on its return: a primary server | 614, 577, 576; 77, 116, 143 | 1,874, 1,793, 1,890; 196, 197, 172 |
| A DR owner | 67, 66, 71; 64, 61, 63 | 1,957, 2,153, 1,855; 109, 99, 119 |
| A lander | 119, 127, 121; 87, 98, 101 | |
| Another DR node | 64, 121, 62; 64, 68, 70 | 128, 119, 149; 84, 79, 75 |
| Unknown outcomes; compaction, µs a write | 2,635, 2,650, 2,630; 2.4, 1.8, 3.7 | 8,370, 7,855, 8,505; 0.8, 1.7, 2.1 |

No write was refused or left unsent. The third healthy run of 0.1.0 compacted nothing, which favours it. Flushes were not counted; a log fills its buffer about once a minute.

**Worse:** healthy write p99, in both quiet rounds. The healthy run follows the fill, and 0.2.0 was compacting four times as much then, which may be the cause.
It is also slower than the stuttering run two minutes later, so the ratios to it flatter. An earlier run of 20 s, at fe3bee6, gave a worst lag of 66 at p99 and a write p99 of 13.

## CPU, rates and overload

| What | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| **32 + 16 nodes,** not compacting: CPU µs a write | 48.8, 50.2, 48.9 | 79.9, 87.1, 86.7 |
| Write p99, ms | 12.7, 19.5, 12.7 | 16.3, 12.7, 11.7 |
| Worst log's lag, p99 ms | 63, 73, 62 | 97, 91, 83 |
| Link bytes a write | 52.0, 52.6, 52.0 | 49.7, 51.1, 51.1 |
| **One log,** thousands a second, 2,048 in flight | 459; Valkey 311, Kvrocks 169 | 312, 368 |
| 16,000 in flight | 663; Valkey 300, Kvrocks 154 | 603, 646 |
| At 5,000 a second: write p50; p99, ms | 1.8; 4.0 | 1.5, 1.3; 2.8, 2.3 |
| A lone client, a second | 1,489 | 1,241, 1,457 |
| **Overload:** the peak, millions a second | 2.58 | 2.65, 3.05 |
| Done at twice that, % | 81 | 68, 78 |
| False deaths; shunnings; unknown outcomes | 0; 18; 818,929 | None |
| Worst lag, ms | 4,608 | 4,776, 4,800 |

Time ran out before these last rows had three runs. All three overload runs met a limit of 80 s while the pair was being stopped, after their read-back.

**Overload is an open regression.** The cause was not traced. [Earlier](intake.md), unknown outcomes without a death came from the handoffs of busy nodes that were shunned.

## 600 and 1,000 nodes

Neither run of `many` acknowledged its load in time, so the lags do not count. Every write was read back. 0.1.0 had not finished after 130 s, where 0.2.0 took 110.

| 400 + 200 nodes, one lost | Lag per write: p50, p99 ms | Write p99, ms | CPU µs a write |
| --- | --- | ---: | ---: |
| fe3bee6, 20 s | 373, 6,816 | 688 | 421 |
| 8621e53, 12 s | 307, 746 | 377 | 333 |

At 100,000 a second, 333 µs is 33 cores. In the first run the median node's sync took up to 500 ms at p99, on the disk that all share.

The row `thousand` ran once, at fe3bee6. It was stopped after 200 s, with most cores busy, while `harbor up` was still waiting for 667 + 333 nodes.
`harbor up` has since stopped waiting for landing streams (d50f1f8), and it was not tried again. The only run of 1,000 nodes is thus [that of 0.1.0](results-at-scale.md#1000-nodes), on 73 machines.

The first version, 7516622, runs the rows `healthy` and `cpu` at a small scale, but was not timed.
