# Herds of planned moves

**Problem.** [On separate machines](fleet-runs.md), 410 logs on 40 + 20 nodes had a worst lag of 1,041 ms at p99 before any fault, where 40 logs had 151 to 208.

**Cause.** We laid each second's worst lag beside all nodes' logs. Apart from kills and silences, every second above 450 ms had planned handoffs in it. Quiet seconds peaked at about 200 ms.

| Seconds | What moved | Worst lag, ms |
| --- | --- | ---: |
| 3 to 8 | Five half-speed nodes were shunned. About 90 handoffs followed, and a log took up to 980 ms to open. | 1,256 |
| 14 to 15 | A node was no longer shunned, and took 12 logs at once. They opened in 260 to 530 ms. | 843 |
| 18 to 19 | One more node was shunned. Its 12 logs went to 12 heirs, and most opened in under 210 ms. | 561 |
| 81 to 82 | A node took 13 logs at once. | 912 |
| 89 to 90 | A machine came back, and its four nodes took 44 logs. | 985 |

## What changed

| What the logs or the code showed | Change | By itself |
| --- | --- | --- |
| An heir that opens a dozen logs is slow with all of them. | Moves that only even out the load go to each heir two at a time, or more where a node has 16 logs or more. | With the same client, a return cost 189 to 340 ms of lag, against 309 to 1,156. See below. |
| Three logs went to a node that had been shunned in the meantime, and moved again. | An owner that must give a log up looks at its heir once more before it stops serving. | One handoff and not two, in `PlannedMove.PassesOverAnHeirThatIsShunnedMeanwhile`. |
| The fill had left an unused stream on most nodes. A shared stream's heir was chosen by counting those too, so it landed beside another shared stream, which then had to move. That took 1.25 s. | Shared streams outweigh all others. | One move and not two, in `LandingStreams.ASharedOneMovesOnlyOnceAmongUnusedOnes`. |
| With `--by-node`, the benchmark asked for all of a node's watermarks on one connection. A server keeps the question about an opening log waiting, and replies come in order. So the heir's other logs seemed to lag too. | After a redirect, a probe has its own connection until that server has answered it. | None that the runs below can show. A test with mock servers shows the blocking. |

The last row changes the measurement and not the system. The client still counts a write as covered only once a server has shown it the watermark, so the figure is still an upper bound.
Writes do share the connection, as in any cluster library. So a log that is opening still delays the replies for its heir's other logs, and that shows in write p99.

A node of each site was stopped and started again, on 10 + 18 nodes with 100 logs at 24,000 mixed requests a second. Each packet took 1 ms. The builds ran in turns on a busy machine, three times each, and the figures are of the return.

| Servers; client | Worst lag, ms | The worst second's write p99, ms | The primary's median opening, ms |
| --- | --- | --- | --- |
| ae1a7db4; ae1a7db4 | 611, 986, 353 | 418, 655, 328 | 210, 346, 145 |
| ae1a7db4; new | 1,145, 309, 1,156 | 713, 418, 770 | 334, 159, 262 |
| New; new | 340, 189, 243 | 397, 127, 162 | 137, 94, 109 |

The new servers had the changes of [noisy hosts](noisy-hosts.md) too. The stop itself, which is not paced, cost 460 to 880 ms on all builds.

The pace needs no state: every node has the same plan, and begins only the first few moves to each heir. A queue at the heir was not built.
An owner keeps the heir that it first chose, so owners that waited in such a queue would act on old plans. **The price** is that a returning node gets its share over some seconds. If two of its moves cannot finish, the rest wait too.

**Wrong guesses:** that a node's logs flushed or stored together, and that landers ran out of memory. The bad seconds followed no period, and none was without a handoff.

**Not fixed.** A shunned node still gives up all its logs at once, and each handoff makes three writes to etcd in a row.
A log that moves on both sites at the same time lags until its new sink has opened, since a new source must ask the sink before it may land.

## Again on separate machines

One run of 410 logs had these changes and those to failovers, on other machines. **The first 10 s were no better: 1,414 ms.** Quiet seconds peaked at 100 to 260 ms.

| Seconds | What happened | Worst lag, ms |
| --- | --- | ---: |
| 2 to 3 | A standby's node was shunned, and gave up 21 logs. | 200 |
| 5 to 7 | Two primary nodes were shunned. One then stalled, and was marked down 0.6 s later, so its 11 logs had failovers. Another 30 logs moved on the two sites meanwhile. | 1,414 |
| 8 to 9 | A third was shunned while logs were being evened out. The plan shifted, and three logs were handed on before they had opened. | 823 |
| 11 to 16 | Three nodes came back, and took their logs two at a time. | 297 |

So returns now cost less, but a shunned primary node costs as much as before. Most of such a handoff was etcd: a claim took up to 700 ms, and so did moving the pointer.
Why the shunned node stalled was not traced. Ten flushes at once on half a core are the suspect. Pacing those moves too was not tried.
