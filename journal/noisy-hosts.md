# Streams on noisy hosts and slow networks

**Problem.** [On a noisy host](results-of-shared-commits.md), mixed writes had a p99 of 78 to 182 ms, against 31 to 95 on 05096af. [On separate machines](fleet-runs.md), an unpaced fill was 1.4 times slower.

**Result: the fill is mended, but write p99 is still worse than 05096af's.** The worst lag was the same on both builds. The figures of 160 and 182 ms did not come back.

## The slower writes

We ran 8 + 18 nodes at 40,000 mixed requests a second on a quiet machine, in three turns. For noise, each node was stopped for a random 8 ms about every 130. One build had a switch for each option, and each noisy load lasted 5 s.

| | Write p50, ms | Write p99, ms | Worst lag p99, ms | The primary's µs a request |
| --- | ---: | --- | --- | --- |
| Quiet: 05096af | 4 | 8, 10, 10 | 60, 60, 60 | 128 to 145 |
| Quiet: ae1a7db4 | 8 | 13, 13, 13 | 60, 59, 59 | 46 to 51 |
| Noisy: 05096af | 4 | 29, 29, 30 | 101, 95, 95 | 133 to 141 |
| Noisy: ae1a7db4 | 11 | 40, 38, 37 | 93, 100, 96 | 56 to 59 |
| **A stream sends to all its holders at once** | 11 | 37, 36, 33 | 88, 91, 95 | 51 to 54 |
| The same again | 10 | 35, 35, 34 | 90, 91, 89 | 53 |
| And landers await no sender, and hedges go sooner | 11 | 36, 36, 33 | 89, 92, 92 | 58 to 63 |

The options always ran in this order, so the first noisy load's higher CPU says little.

On the quiet machine a stream's trip took 2.3 to 2.8 ms, against 1.6 to 1.9 for a log's own commit. So most of the 4 ms is the tick, which [now stretches to 8 ms for payments too](shared-commits.md).
We kept it, since it saves about 10 µs a request and costs no lag. Under noise, a write also needs its lander to be running, and 05096af's did not.

On `3x`, one holder of six stood by until a commit had taken twice the usual time. That saves a log a message, but a stream shares that cost among 16 nodes, and the holder gets the bytes later anyway.

**Wrong guess:** that the landers' waits for late senders, or the ticks on the site's time, were to blame. Removing the waits gained nothing.
In two turns on a busy machine, 0772e317 had a p99 of 32 and 110 ms without either. ae1a7db4 had 24 and 51 there, and 05096af 18 and 45.

## The fill

Five logs each kept 1,000 writes in flight, and each packet took 1 ms. These are two turns of 4 s on a busy machine.

| What goes to the log's own stripes | Thousands of writes a second |
| --- | --- |
| Batches above 32 KiB after compression | 143, 147 |
| Also those of 24 KiB before it | 167, 215 |
| **Also those of 48 KiB before it** | 233, 213 |
| All batches | 252, 237 |

A batch in a stream is written twice, and the next one that is too large for a stream must wait for that second write. A limit of 24 KiB would also catch Tidewater's usual batch where a commit takes 20 ms.
The rule is only for whole copies. With any other code, a stream saves the trailer.

## Shipping after slow commits

Where a commit takes 20 ms, it has gathered more than a round of 16 ms would. Yet its entries waited for the next round, and then up to 6 ms for a commit that was not due.
**A node whose commits usually take 12 ms or more now ships each at once.** We switched that on and off five times, with 100 logs on 10 + 18 nodes and 2.5 ms for each packet, while the machine grew busier.

| | In rounds | At once |
| --- | --- | --- |
| From the commit to shipping, mean ms | 11, 14, 13, 10, 8 | 1, 1, 0, 1, 1 |
| Worst lag p50, ms | 83, 85, 90, 101, 100 | 81, 80, 88, 93, 94 |
| Worst lag p99, ms | 99, 117, 145, 260, 207 | 102, 123, 203, 168, 154 |
| The standby's commits a second | 209, 224, 213, 198, 198 | 308, 266, 227, 226, 208 |

So the median gains about 5 ms, and the p99 followed the machine. The standby commits more often, unless its commits were back to back already.

## Not fixed: the promoted site

Its write p99 of 1.3 s was read from that run's records, and not run again. Forty logs lay on 17 nodes. The hosts of the slowest had 5 to 20% of their time left, and up to half of it stolen.
No commit took over 500 ms, so the rest was queueing. With a machine down, about one cold read in 20 needs ten holders, which fits the 6,500 further reads a second beside 13,600 plain ones.
