# What the fixes of 0.4.1 cost

A model ran 0.4.0 (f63a5ae8) and 0.4.1 in turn, on a virtual machine with 32 cores that ran nothing else. [The manual of that time](results-before-0.5.0.md#what-041-costs) has the commands.
Each cell has three runs, in order. The first series had eabdd470, on a host that withheld more CPU. The second had 78640e7a.

| What | First: 0.4.0 | 0.4.1 | Second: 0.4.0 | 0.4.1 |
| --- | --- | --- | --- | --- |
| Worst log's lag, p99 ms | 61, 67, 61 | 65, 67, 74 | 61, 65, 64 | 64, 76, 66 |
| Write p99, ms | 14, 16, 14 | 15, 19, 15 | 14, 15, 22 | 15, 16, 19 |
| CPU a write on both sites, µs | 57, 60, 59 | 74, 78, 72 | 60, 64, 62 | 75, 77, 78 |
| Of that, the primary's | | | 37, 40, 38 | 50, 54, 51 |
| Mixed: CPU on both sites, µs | 54, 52, 52 | 75, 67, 76 | 54, 51, 56 | 68, 73, 68 |
| Mixed: write p99, ms | 25, 25, 22 | 44, 30, 50 | 29, 20, 31 | 28, 30, 22 |
| Confirmed write: p50 ms | 61, 58, 59 | 58, 137, 58 | 57, 57, 58 | 58, 58, 57 |
| p99 ms | 91, 76, 106 | 75, 336, 74 | 71, 70, 72 | 72, 75, 72 |
| Worst lag when a primary server is killed, ms | 202, 178, 211 | 157, 221, 177 | 195, 191, 211 | 207, 200, 255 |
| When a DR owner is killed | 154, 69, 72 | 247, 67, 74 | 73, 77, 86 | 73, 82, 73 |
| Writes with no known outcome, in both kills | 110, 140, 125 | 120, 170, 120 | 115, 230, 165 | 120, 120, 330 |

The one clear cost is about 14 µs a write on the primary, or 7% of a core on each of its nodes. **It is not traced to a fix.**
A profile of 6 + 18 nodes on a busy machine had 7% more samples, and no function stood out. At that size, the primary used about a tenth more CPU, with or without the bench's probes of watermarks.
So the cost may grow with the number of nodes. We did not measure it at a larger size, or at the peak rate.
