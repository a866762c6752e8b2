# Shared commits beside 0.3.0

`bench/targets.py cpu mixed --seconds 20 --fill 0.1 --no-peers` on a quiet machine of 32 EPYC cores: 32 + 16 nodes, 160,000 requests a second, three turns each.
All load was acknowledged and checked on DR. At this fill nothing compacted, so the lags do not meet the terms of the targets.

| Load | What | 05096af | 2e1597e2 |
| --- | --- | --- | --- |
| Blind | CPU a request on both sites, µs | 66.9, 65.1, 63.3 | 51.2, 46.2, 51.0 |
| | Of that, DR | 17.6, 17.7, 17.0 | 13.4, 12.3, 13.3 |
| | Write p99, ms | 26.6, 23.3, 24.6 | 17.9, 16.6, 17.7 |
| | Worst lag p99, ms | 73, 73, 69 | 64, 62, 64 |
| Mixed | CPU a request on both sites, µs | 115, 117, 116 | 63.9, 65.0, 64.4 |
| | Of that, DR | 22.1, 21.2, 21.2 | 16.0, 16.5, 15.7 |
| | Write p99, ms | 25.6, 30.5, 30.7 | 44.5, 31.0, 25.9 |
| | Worst lag p99, ms | 83, 84, 85 | 77, 73, 73 |

So CPU fell 1.3 times blind and 1.8 times mixed. The aims were 2 and 2.5. The p99 of 44.5 ms was not traced. [Shared commits](shared-commits.md) has each change's own gain.

The fixes before this work cost nothing that could be measured. In three turns of 25 s on another such machine, a blind write took 68.3, 67.3 and 64.4 µs on 05096af, and 65.7, 64.0 and 62.1 on 88abfbe.
