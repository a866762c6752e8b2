# What the fixes of 0.3.0 cost

Each [bug's file](bugs/README.md) gives its own cost in availability and formats. This is their cost in speed, together. Nothing was tuned.

`harbor up`, and `harbor bench --rate 50000 --seconds 15`, on 32 AMD EPYC cores that ran nothing else. The builds ran in turns.
CPU is that of all nodes of both sites. Every run is shown. The promoted site is the default standby after a `switchover`. A few small fixes came after 6009b41.

| Site | | 0.2.0 (5df8414) | With the fixes (6009b41) |
| --- | --- | --- | --- |
| The default primary, 4 nodes of `3x` | Worst log's lag, p99, ms | 57.9, 59.9, 60.4 | 59.4, 60.4, 60.9 |
| | Write p50, ms | 2.7, 2.9, 2.6 | 2.5, 3.1, 2.6 |
| | Write p99, ms | 5.7, 6.3, 5.3 | 6.0, 8.0, 6.3 |
| | CPU for a write, µs | 52, 56, 50 | 62, 63, 63 |
| A primary of 8 nodes | Worst log's lag, p99, ms | 60.4, 59.4, 58.4 | 59.4, 59.4, 60.4 |
| | Write p50, ms | 2.7, 2.7, 2.5 | 4.1, 3.6, 3.5 |
| | Write p99, ms | 5.7, 5.3, 5.8 | 9.9, 9.0, 8.3 |
| | CPU for a write, µs | 71, 71, 73 | 79, 79, 81 |
| The promoted site, 18 nodes of `rs(10,4)` | Worst log's lag, p99, ms | 56.3, 56.3, 55.8 | 57.3, 57.3, 57.9 |
| | Write p50, ms | 4.9, 6.2, 6.1 | 9.0, 9.2, 9.2 |
| | Write p99, ms | 10.8, 11.0, 11.1 | 14.3, 14.3, 14.7 |
| | CPU for a write, µs | 54, 49, 46 | 78, 78, 79 |

## Earlier runs

In these, the host grew noisier after the first turn.

| Site | | 0.2.0 (5df8414) | With the fixes (e0be3e9) |
| --- | --- | --- | --- |
| The default primary, 4 nodes of `3x` | Worst log's lag, p99, ms | 58.9, 61.4, 63.5 | 59.4, 68.6, 66.6 |
| | Write p50, ms | 2.5, 2.4, 3.1 | 2.9, 5.0, 4.9 |
| | Write p99, ms | 5.4, 10.4, 10.0 | 6.4, 13.6, 12.9 |
| | CPU for a write, µs | 50, 54, 62 | 61, 65, 65 |
| A primary of 8 nodes | Worst log's lag, p99, ms | 60.4, 63.5, 63.5 | 60.4, 67.6, 68.6 |
| | Write p50, ms | 2.9, 4.1, 3.4 | 3.0, 7.4, 5.5 |
| | Write p99, ms | 6.3, 11.9, 10.9 | 7.1, 15.6, 13.6 |
| | CPU for a write, µs | 74, 79, 83 | 82, 72, 72 |
| The promoted site, 18 nodes of `rs(10,4)` | Worst log's lag, p99, ms | 56.3, 58.9, 61.4 | 56.3, 60.9, 59.9 |
| | Write p50, ms | 6.2, 7.4, 7.5 | 8.7, 10.6, 9.1 |
| | Write p99, ms | 11.1, 13.6, 14.7 | 13.7, 20.2, 18.2 |
| | CPU for a write, µs | 50, 59, 62 | 74, 107, 85 |

Writes were slower in every turn. The likely causes, which were not timed apart, are the [kernel's workers](bugs/stalled-disk-holds-up-the-loop.md) that now begin each write of the journal,
[wider commits](bugs/3x-log-waits-after-a-power-cut.md) from five nodes on, and the promoted site's second round of syncs.

Before the first two of those (3692062), the default primary gave these on a quieter host:

| | 0.2.0 | 3692062 |
| --- | --- | --- |
| Worst log's lag, p99, ms | 57.9, 57.9, 59.4 | 57.9, 56.8, 57.3 |
| Write p50, ms | 2.0, 2.3, 2.5 | 2.4, 2.6, 2.9 |
| Write p99, ms | 4.7, 5.0, 5.3 | 5.3, 5.1, 6.0 |
| CPU for a write, µs | 53.6, 54.1, 52.2 | 47.4, 48.0, 54.3 |
