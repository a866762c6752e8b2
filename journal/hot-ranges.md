# Hot ranges on the owner's disk

**Problem.** A row that misses the cache in memory is a call to a holder. On the promoted site at full size, cold reads were [three quarters of all calls](placing-by-load.md#two-more-causes-from-the-full-size), and each took 11 to 37 ms, with the writes behind it waiting.
A coded table is spread over ten holders, so a tick's few reads share no call, and overload makes them no cheaper.

## The options

| Option | Verdict |
| --- | --- |
| The owner holds one of the three copies of its tables | Not built. It does nothing for a coded site. A third of a dead node's data would then belong to its own logs, and one node's budget for rebuilds would have to carry that. The balancer would also move the copies off again. |
| More memory for the cache | It is the operator's to give. |
| **The owner copies ranges that are read often into its local cache** | Chosen. The cache already has checksums, gives way when a disk fills, and may be lost. No stored format or promise changes. |

A range is 16 MiB of a table's rows, or all of a smaller table's. It is copied once it has had one read for each 32 KiB in a minute, and at least 384. That price is a guess: about what a call costs, over what a byte in bulk does.
A node copies one range at a time, at a compaction's priority, and rests for as long as that took. A copy that is not read for a whole minute is dropped.

A local block used to need a thread, which costs two wake-ups. Now the loop reads it if `mincore` finds it in memory, [as a holder's does](cheap-reads.md#each-other-change), up to 24 for a group of rows.
And while one fetch of a connection was under way, its next requests went to a thread just to look in the caches. Now up to four light groups are fetched on the loop.

## Results

`bench/costs.py` on a quiet machine of 32 cores, in turns, three runs each: 32 + 17 nodes, 160,000 mixed writes a second, and 40,000 accounts of 300 bytes in each log.

The new build has [slow proofs](slow-proofs.md) too, but they are not used on so quiet a machine, as the counts of proofs showed. The copies and the fetches on the loop were not measured apart.

| | cfdd8862 | With hot ranges |
| --- | --- | --- |
| Primary: µs a write | 58.8, 56.0, 55.5 | 56.3, 51.0, 53.2 |
| Its calls for cold rows, in 1,000 writes | 21, 22, 21 | Under 5 |
| Its write p99, ms | 31, 30, 30 | **59**, 34, 35 |
| The worst lag by any node, p99, ms | 58, 57, 57 | **81**, 59, 61 |
| Its standby: µs a write | 24.4, 23.6, 23.8 | 27.9, 24.4, 25.5 |
| Promoted: µs a write | 54.7, 53.4, 51.3 | 49.5, 46.4, 45.7 |
| Its calls for cold rows | 44, 47, 44 | 9, 9, 8 |
| Its packets a write | 0.66, 0.67, 0.65 | 0.54, 0.55, 0.54 |
| Its write p99, ms | 41, 33, 37 | 29, 28, 28 |

So a promoted site saves 12%, and a primary about 5%, which is near the noise. **The primary's tails were worse in all three runs, and much worse in one.** The percentiles cover the first seconds, in which all 32 owners write their copies to the one disk that all 49 nodes sync. That is a guess at the cause.

## Where it does nothing

- **Reads that are spread evenly over much more than 1 GB for each 500 a second** never make a range hot. That is the case of a log of terabytes with no skew. The benchmarks' logs are far smaller, and so they flatter this.
- The first seconds after a promotion or a move, and after each compaction, are as dear as before, and pay for the copy too.
- A node keeps 128 files of its cache open. Beyond about 2 GiB of hot ranges, reads go to a thread again.
- A range with a lost block is decoded into [a stand-in](local-filters.md), as before.
