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

Calls for cold reads fell from 19 to 22 for 1,000 writes to under 12 on the primary, and from 40 to 42 to 7 or 8 on the promoted site. That build had [other changes](slow-proofs.md) too.

## Where it does nothing

- **Reads that are spread evenly over much more than 1 GB for each 500 a second** never make a range hot. That is the case of a log of terabytes with no skew. The benchmarks' logs are far smaller, and so they flatter this.
- The first seconds after a promotion or a move, and after each compaction, are as dear as before, and pay for the copy too.
- A node keeps 128 files of its cache open. Beyond about 2 GiB of hot ranges, reads go to a thread again.
- A range with a lost block is decoded into [a stand-in](local-filters.md), as before.
