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
Separate machines ran it [later](#do-reads-slow-the-writes).

**Wrong guess:** that three commits' time needs no bound. With slow disks a wait of 10 ms was then answered after more than 200.

## A test that was replaced

`ReadProofs.OnABusyLogAskNoHolder` failed once this met other changes to commits. Two holders had drawn the simulator's rare thread delay together, so a commit ended 10.2 ms after a read, which had asked the holders at 10 ms as it should.
The test had passed by luck. It now allows a round only while the write that followed a read is 10 ms overdue.
A second model confirmed that from a trace. But with blocks held back by 12 ms, 18 of the 20 reads asked the holders and the test's check of that still passed, so it now allows two such rounds at most.

## Do reads slow the writes?

At [a tenth of the size](where-the-time-goes.md#the-third-tenth), one read for ten writes seemed to double the median write. **A later pair of runs does not bear that out. Stolen CPU and faults move it more than reads do. But reads add a fifth to the hosts' work, and their rounds are two thirds of the primary's calls.**

That pair ran on the same machines, one after the other. The median write took 63 ms with reads and six faults, and 53 with neither.
The run with reads took 35 to 49 in its first 40 s, and 69 to 103 from second 60 on. I did not trace that rise. Below, its seconds before any fault and those of the other run are sorted by the mean stolen CPU of the nine primary hosts at full speed.

| Stolen, % | Write p50 without reads, ms (seconds) | With reads | Hosts busy without; with, % |
| --- | ---: | ---: | ---: |
| Under 6 | None | 35 (19) | None; 62 |
| 6 to 9 | 33 (11) | 40 (8) | 51; 59 |
| 9 to 12 | 32 (11) | 43 (7) | 49; 59 |
| 12 to 16 | 48 (17) | 46 (2) | 49; 59 |
| 16 to 20 | 70 (18) | 52 (1) | 48; 53 |
| Over 20 | 78 (19) | None | 48; none |

So reads may cost a write 7 to 10 ms there, by few seconds of single runs. In the quickest 10 s of each, the stages were alike:

| | A trip to a lander, ms | A stripe | A sync | `landing.append` a second | `blocks.vouch` a second |
| --- | ---: | ---: | ---: | ---: | ---: |
| Without reads | 18.7 | 10.0 | 2.2 | 2,300 | 1,900 |
| With them | 19.6 | 10.6 | 2.6 | 2,400 | **21,200** |

That is about 100 rounds a second for each log, or one call for each read. With five holders, a round is dear only from two fifths of a commit's time, so these reads mostly did not await commits.

On one machine, `bench/slow_site.py calm --delay-ms 1 --jitter-ms 1 --seconds 7` ran with its data in memory, three times in turns. The second build drops the comparison with a commit's time, so gathered reads await a commit whenever rounds take 3 ms.

| | Write p50, ms | Read p50 | `blocks.vouch` a second | Packets a write | µs a write |
| --- | --- | --- | --- | --- | --- |
| Unchanged, no reads | 29, 28, 28 | | 143 to 176 | 0.37 to 0.38 | 52, 54, 56 |
| Unchanged, with reads | 29, 28, 29 | 30, 27, 29 | 740 to 873 | 0.50 to 0.52 | 57, 58, 63 |
| Awaiting, no reads | 24, 26, 29 | | 162 to 199 | 0.38 | 51, 56, 58 |
| Awaiting, with reads | 27, 28, 29 | 34, 35, 35 | 189 to 201 | 0.44 to 0.46 | 57, 57, 55 |

Three more turns of the unchanged build gave 28, 29 and 26 without reads, and 30, 27 and 30 with them.
**The rule stays.** Awaiting ends the reads' rounds, but costs a read 6 ms and showed no gain for writes. This bench has spare cores and made two fifths of the fleet's rounds for each log, so it cannot say what the fleet would gain.

**Wrong guesses.** That a read holds up its connection's writes: the benchmark reads on connections of their own, and a paced writer never waits for its reader. And that reads turn off batches ahead: as many messages went to landers with them.

**The design that it needs** is two lists of reads in flight on a connection, answered in order, with the second taking a snapshot no older than the first's. A read that awaits a commit then no longer waits for the list before it, which should win back more than those 6 ms, and the rounds can go.
To judge it on separate machines, turn reads on and off every 10 s within one run. Two runs differ by more than the effect.

## Left

- A connection has one list of reads in flight, so a read first waits for the list before it. Two lists would nearly halve the price.
- A standby's reads still ask the holders.
