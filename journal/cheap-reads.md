# Cheap reads

**Problem.** No benchmark had reads. A study of 0.4.1 added one `GET` for ten writes, and a primary's CPU doubled: each cost 350 to 480 µs, nearly all to ask five holders whether the log had an heir.
The same proof in `HARBOR.WATERMARK` was the 40% that 0.4.1 had added to the benchmarks. The study's patch, which takes a commit as that proof, gave −20 ± 2.5% by itself.

**Invariant.** A read is answered only after a proof that began after it arrived, and that asked this log's holders or its grant. Moments are counted, so no clock takes part.
`read_proofs.pml` holds in 470,000 states, and each of four weakenings fails. A standby's commit is no proof: its entries may have landed meanwhile, and its heirs keep its grant open.

## The designs

8 + 16 nodes on one quiet machine of 32 cores, with a real disk, a tick of 8 ms, 40,000 writes and 4,000 `GET`s a second. A `GET`'s cost is the site's CPU with a reader, less that without.
The variants were switches in one build, and each ran three times. Every answer was checked.

| Design | µs a `GET` | p50; worst p99, ms | Commit |
| --- | --- | --- | --- |
| Each read asks the holders | 468, 426, 550 | 0.8; 2.3, and 11 in a disturbed run | |
| A. The next commit is the proof | 150, 123, 132 | 10; 17.7 | e3002296 |
| B. One paced round for a node's readers | 173, 163, 179 | 8; 16.6 | b51df7df |
| **Both:** reads gather until just before a tick, and its commit proves them | 124, 133, 140 | 7; 12.5 | |
| Both, measured after the first 2 s of reading | **71, 62, 54** | 7; 16.0 | |

The first four rows include the time until a node began to gather, which differed from run to run. So they show the order only roughly, and A and B were not measured again.
A alone is slower, since a connection has one read in flight, and the next list misses the commit that the first awaits. B alone pays five calls a tick. Both together also read each socket once a tick.
A read waits for a commit only if one is expected within 10 ms, and then asks the holders. So an idle log, a standby and a site with slow commits get B.

| Case | Before, µs | After | After: p99, ms |
| --- | --- | --- | --- |
| Every row from a table | 688, 747, 695 | 92, 107, 107 | 14 |
| 16 connections to each log, with the first seconds | | 97, 190, 112 | 15 |
| A promoted site on `rs(10,4)`, rows from tables | 1,273, 1,387, 1,192 | 208, 210, 185 | 21 |
| A standby, with the first seconds | 1,891, 1,770, 1,802 | 783, 699, 809 | 16 |
| Mixed writes with reads and probes: both sites and etcd, for each write | 155, 158, 165 | 124, 109, 115 | 15 |

*Before* is the same build with these changes off. In the last row, packets fell from 2.3 to 1.4 a write.

## Who may be kept waiting

A client that awaits each reply would fall from 2,000 reads a second to 125. The commit tick tells such clients by whether they send during a commit. That fails for reads: a library that multiplexes 16 threads sends in pieces, and looks like an open loop.
So `ReadPacer` compares the node's rate of reads with and without gathering, and stops if it falls by a fifth. It starts only after reads have overlapped, so a lone client is never tried.
With one read in flight on each log, p50 was 0.54 to 0.64 ms before and 0.42 to 0.48 after. With four in flight, the rate rose from 41,000–50,000 to 60,000–69,000.

## Each other change

| Change | Gain by itself |
| --- | --- |
| Small reads run on the loop | A lone reader's p50 fell from 0.56 to 0.44 ms. Under gathering the gain was lost in the noise: without it, runs gave 45, 35 and 90 µs. |
| A holder's loop reads blocks that are in memory | A cold `GET` fell from 122, 135 and 153 µs to 92, 107 and 107, and a lone one from 0.86 to 0.62 ms. The mixed load gave 124, 122 and 124 without it, which is within the noise. |
| A waiting `HARBOR.WATERMARK` shares the rounds of gathered reads | Not measured. It is for sites whose commits are further apart than a probe waits. |

The study called a holder's read on the loop unsafe, since `RWF_NOWAIT` still starts a read of the disk. `mincore` starts none, so it is asked first. A page that is evicted between the two calls can still start one.

## Ten reads a write on one log

`bench/compare.py --rows read-rate read-cpu --seconds 4`, on the same machine, with each system's best number of connections.

| | Harbor | Kvrocks | Kvrocks, no sync on its primary | Valkey |
| --- | --- | --- | --- | --- |
| Thousands of requests a second | 735, 846, 827 | 387 | 646, 646, 591 | 821 |
| CPU µs a request | 7.4, 6.7, 6.8 | 14.6 | 7.5, 7.3, 7.7 | 1.4 |

That is 1.9 to 2.2 times a Kvrocks that syncs, and 1.1 to 1.4 times one that does not. The bench gives a log one thread, which may be the limit for Harbor and Valkey. That was not checked.

## Wrong guesses

- I wrote a round that asks only the quickest quorum, expecting two calls of five. With whole copies the quorum is all holders but one, so it would have saved one. It was dropped unmeasured.
- Evenly spaced reads seldom overlap on a quiet machine, and the quicker reads became, the later gathering began. It took seconds. Random arrivals should overlap at once.

## What stands in the way

- **50 µs was missed by a little.** A tick has only four reads of a log, and they share one wake-up, one job, two socket calls, and the applying of a commit that would otherwise wait 50 ms.
- **At full size commits took 35 ms,** so reads there will get B: five calls a tick for each log, and fifteen on a promoted site. A linearizable `landing.collect` that finds an own grant open proves as much as a receipt, for one call and a share of the lander's round. It would load the landers, which are the bottleneck there, so it was not built.
- **A standby's read still makes three rounds:** one at each of two landers, and the owner's. A lander could take its next commit as its proof. The owner's round looks needless if every lander answers that the grant is open, since an heir collects from all of them first. That needs `landing.pml` to cover rests and losses.
- **A promoted site's cold read is a call,** 0.8 for each `GET`, since a tick's few blocks are on different holders.

## A test that this made fail

`OneSaturatedDisk.ShunsNoNode`, in its first shape, failed at its one seed once reads changed their timing. Two nodes are shunned 9 s after a burst, as it leaves the window of 40 periods. That fits the case which [its bug](bugs/overload-on-one-saturated-disk.md) left open, and which 1 seed of 60 met before. The test is unchanged, and that fault has since been mended.
