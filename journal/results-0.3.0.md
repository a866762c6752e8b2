# What the fixes of 0.3.0 cost

Each [bug's file](bugs/README.md) gives its own cost in availability and formats. This is their cost in speed, together. Nothing was tuned.

`harbor up` with its defaults, and `harbor bench --rate 50000 --seconds 15`, on 32 AMD EPYC cores that ran nothing else. The builds ran in turns.
CPU is that of all nodes of both sites. Every run is shown.

| | 0.2.0 (5df8414) | With most fixes (3692062) |
| --- | --- | --- |
| Worst log's lag, p99, ms | 57.9, 57.9, 59.4 | 57.9, 56.8, 57.3 |
| Write p50, ms | 2.0, 2.3, 2.5 | 2.4, 2.6, 2.9 |
| Write p99, ms | 4.7, 5.0, 5.3 | 5.3, 5.1, 6.0 |
| CPU for a write, µs | 53.6, 54.1, 52.2 | 47.4, 48.0, 54.3 |

Writes were a little slower in each turn, which was not traced.
