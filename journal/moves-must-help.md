# Moving a log must help

**Problem.** Healthy nodes were [shunned](shunning.md), and their logs chased from node to node, with no fault anywhere.

| Load | On 05096af |
| --- | --- |
| 8,000 connections pay on one log | It moved every 5 to 7 s. Each owner blamed its disk. |
| Five nodes under equal CPU quotas | 7 to 10 shunnings and 13 to 20 moves in 75 s; write p99 of 311 to 1,196 ms |
| 20 + 40 nodes at twice their peak | 8 to 20 shunnings and 2 to 5 million unknown outcomes on one host, and none on another |

The rule compared this node's delay with its fellows' delays, but they were doing other work.

## The decision

`StandsOut` now asks of each fellow what it would do with this node's work. It first takes from the delay whatever would move along:

| Part of the delay | Measured as |
| --- | --- |
| A sync or a call is timed on a busy loop | Six times the excess of this loop's turns over the fellow's |
| A burst of flushes or compaction | The bytes appended beyond the fellow's, at 125 MiB/s |
| A CPU quota | The loop's time in the run queue, if the fellow's quota has no room for this node's work too |

Time in which the process was stopped is never excused, so stuttering is found as before. For causes that nobody has thought of, a shunned node tells its heirs how late it was.
An heir that then turns about as late keeps the log: for 2 minutes, and twice as long after each further move that fails. The bound on how many nodes are shunned at once is unchanged.

| Option | Why not |
| --- | --- |
| Ignore every period with a backlog | A slow node has one too. Not built. |
| Time syncs off the loop | It cures one of four causes, and the journal's completions arrive on the loop. Not built. |
| Excuse all throttling | A node with a smaller quota than its fellows is slow. Not built. |
| Infer a fellow's quota from its use | Equal quotas a quarter above the use leave no margin. Not built. |

Afterwards, on a busy machine, the busy log moved 1, 0 and 0 times in runs of 30 s. That one move was for `cpu`, and was not traced. Equal quotas gave no shunning in two runs of 75 s.
The three parts went in together, so only unit tests show each alone. In simulation, a log that slows whoever owns it has 4 nodes shunned in 100 s, and 1 once heirs are told.

## The unknown outcomes

`bench/targets.py overload --scale 0.25 --seconds 10`, on six cores of a busy machine. `--steal 0.33` stops each node for a third of the time, in random turns.
`experiments/on_slow_disk.sh 3000 40` puts all nodes on one capped disk. Each figure is one run.

| Build | Host | Shunned | Logs moved | Unknown outcomes |
| --- | --- | ---: | ---: | ---: |
| Before | As it is; a slow disk | 0; 0 | 0; 0 | 0; 0 |
| Before | Stolen CPU | 2 | 3 | 333,833 |
| The new decision, and a client that waits | Stolen CPU | 1, 1 | 1, 2 | 0, 0 |
| **And more rounds of the speed check** | Stolen CPU | 0, 0 | 0, 0 | 0, 0 |

- **The benchmark made them itself.** It hung up on a former owner that was silent for 200 ms, with up to 32 MiB in flight on each connection. Its only errors in that run were four such hang-ups.
  It now does so only if the cluster no longer lists that node as up.
- **Stolen CPU caused the moves,** through [the speed check](half-speed.md). Where every node loses time at random, some node is unlucky in 7 rounds of 9. It now takes 27 rounds if fellows lose time too.
- **The server could leave outcomes unknown too,** though no run showed it: a handoff closed its log after 3 s, even beside a commit that was about to succeed.

**Wrong guesses:** that the slow disk would do it, and that the delays were what shunned robbed nodes.

## At full size

20 + 40 nodes on 32 cores that ran nothing else, in turns, three runs each. The candidate had these changes and some unrelated ones. Overloads lasted 6 s and other loads 8, after a tenth of the usual fill, and nothing was read back.

| | 05096af | After |
| --- | --- | --- |
| A third of the CPU stolen: done, % of the peak | 106, 88, 98 | 149, 104, 114 |
| One disk of 200 MiB/s: the same | 97, 100, 93 | 98, 94, 93 |
| Either: shunned, logs moved, unknown outcomes | None | None |
| Either: worst lag, s | 4.0 to 4.7 | 4.3 to 4.5 |
| A tenth stutter: worst log's lag at p99, ms | 59, 66, 62 | 59, 61, 60 |
| The same, at most in the first 10 s | 224, 246, 396 | 252, 184, 194 |
| A primary's owner is killed: worst lag, ms | 182, 186, 202 | 172, 214, 190 |
| It is paused | 571, 586, 581 | 581, 574, 573 |

So the old build did not fail on that host, and these runs show only that nothing got worse. The host that left millions unknown was not at hand. That it had the same cause is an inference:
its count fits a few moves with four full connections each. The peak under theft ranged from 0.8 to 1.8 million a second, so shares above 100% say little.

**The price.** A node that turns slow within 10 s of inheriting from a node with the same symptom keeps its logs for 2 minutes, unless it is four times worse.
Half speed takes three times as long to find where over a sixth of the fellows' figures are low.
