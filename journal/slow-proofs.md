# Proofs of ownership where everything is slow

**Problem.** A read, and a waiting `HARBOR.WATERMARK`, [took a commit as their proof](cheap-reads.md) only if one was due within 10 or 20 ms. On separate machines commits take 30, so each asked the holders.
That was the primary's most frequent call, 9,200 a second at a tenth of the size. On a crowded machine, a promoted site with one read for ten writes made 392 such calls for 1,000 writes, and about 120 others.

**The invariant is unchanged.** Only a commit or a round that began after the call proves it, and `read_proofs.pml` allows any delay. What changed is when the owner gives up waiting for a commit.

| Who | Awaits the next commit if | For at most |
| --- | --- | --- |
| A waiting `HARBOR.WATERMARK` | Rounds take 3 ms or more. | Three commits and 20 ms, or 120 ms |
| A read, while its node gathers reads | That, and a round's time, times its holders, is at least two commits' time. | The same |

So a coded site's reads await commits once it is busy, and those of a site with five holders mostly do not. The time of a round fades with each commit, so that one is timed again now and then.
`ReadPacer` now counts reads by when they came. Otherwise slow answers would look like a client that had slowed down.

## What was tried

`bench/costs.py` on a quiet machine, where rounds take a millisecond or two. Three runs each, in turns. The new build has [hot ranges](hot-ranges.md) too.

| | Before | Always await the commit |
| --- | --- | --- |
| Primary: rounds' calls in 1,000 writes | 146, 144, 146 | 83, 87, 89 |
| Its µs a write | 57.8, 56.0, 57.5 | 48.2, 46.3, 48.4 |
| The worst lag by any node: p50; p99, ms | 48; 54 to 63 | **54; 65 to 69** |
| Promoted: those calls | 256, 245, 260 | 26, 20, 16 |
| Its µs a write | 51.2, 51.1, 53.8 | 40.8, 39.3, 40.6 |
| Its reads: p50; p99, ms | 10; 22 | **22; 37** |

Always waiting saves the most CPU, but costs a quiet site 6 ms of the lag that an operator sees, and takes its reads past their aim of 25 ms. So it is kept for sites where rounds are slow anyway. On the quiet machine the final rule made 142 to 145 calls on the primary, and 242 to 244 promoted, which is as before.
There the price stays: a poller hears of the watermark about once in two commits, and a read takes up to two.

On the crowded machine, the promoted site's 392 calls became 14, at twice the rate. In simulation, with 7 ms between nodes and `rs(10,4)`, under one question in five makes a round.
**It has not run on separate machines.**

**Wrong guess:** that three commits' time needs no bound. With slow disks a wait of 10 ms was then answered after more than 200.

## A test that was replaced

`ReadProofs.OnABusyLogAskNoHolder` failed once this met other changes to commits. Two holders had drawn the simulator's rare thread delay together, so a commit ended 10.2 ms after a read, which had asked the holders at 10 ms as it should.
The test had passed by luck. It now allows a round only while the write that followed a read is 10 ms overdue.
A second model confirmed that from a trace. But with blocks held back by 12 ms, 18 of the 20 reads asked the holders and the test's check of that still passed, so it now allows two such rounds at most.

## Left

- A connection has one list of reads in flight, so a read first waits for the list before it. Two lists would nearly halve the price.
- A standby's reads still ask the holders.
