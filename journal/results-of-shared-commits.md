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

## Again at 071d218f

The same command ran on another machine of 32 EPYC cores, three turns each, with 05096af first in each turn. The script and the client of 071d218f drove both builds.
All load was acknowledged and checked on DR, and nothing compacted. This machine was not quiet: the last row says how long its cores waited for their host, over both loads of a run.

| Load | What | 05096af | 071d218f |
| --- | --- | --- | --- |
| Blind | CPU a request on both sites, µs | 74.0, 67.5, 71.0 | 54.2, 48.8, 54.4 |
| | Of that, DR | 19.2, 17.9, 19.2 | 15.4, 14.3, 14.6 |
| | Write p50, ms | 10.1, 8.5, 8.8 | 10.4, 9.1, 9.0 |
| | Write p99, ms | 30.5, 21.3, 25.1 | 52.2, 38.4, 20.7 |
| | Worst lag p99, ms | 91, 78, 81 | 102, 87, 70 |
| | Worst lag at most, ms | 127, 89, 126 | 119, 101, 86 |
| Mixed | CPU a request on both sites, µs | 110, 110, 112 | 72.2, 67.0, 70.5 |
| | Of that, DR | 23.5, 21.7, 23.1 | 19.4, 17.2, 19.7 |
| | Write p50, ms | 14.1, 12.0, 12.7 | 13.1, 10.8, 14.5 |
| | Write p99, ms | 36.4, 95.2, 31.2 | 160, 77.8, 182 |
| | Worst lag p99, ms | 97, 137, 89 | 193, 119, 152 |
| | Worst lag at most, ms | 122, 256, 108 | 233, 146, 202 |
| Both | The cores' wait for their host, s | 165, 15, 29 | 153, 54, 138 |

By the medians, CPU fell 1.3 times blind and 1.6 times mixed, but the tails were worse. Write p99 rose from 25 to 38 ms blind, and from 36 to 160 ms mixed.
The worst lag's p99 rose from 81 to 87 ms blind, which is within the old build's range, and from 97 to 152 ms mixed. Each of these four was worse in two turns of three.

The cause was not traced. The new build's runs waited longer for the host, and its two worst mixed runs waited longest.
That does not clear it: in the first turn both builds waited about as long, and their mixed write p99 was 36 and 160 ms.
2e1597e2 did not run here, so these figures cannot tell a regression since then from shared commits suffering more on a busy host. Running those two in turns would.
