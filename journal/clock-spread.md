# The spread of the nodes' times, and one moment across logs

## The problem

`promote --consistent` cuts all logs at one steady time. If a client writes to one log, gets its reply, and writes to another whose owner's time is behind by more than that commit took, the second entry looks older. The cut can then keep it and drop the first.
0.3.0 slewed each node towards its neighbours' wall clocks, in whole milliseconds, and assumed that this was close enough. No node knew its error. Once [steady time ignored wall clocks](gaps.md), nothing would have held the nodes together.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Carry the latest time on every message | The dependency runs through the client, which carries nothing. |
| Cut only where no log wrote for a while | A busy site has no such moment. |
| Hold all replies once a second, and cut there | It needs no clocks, but every node takes part in every round, and a dead one stalls all. |
| Wait a fixed bound before each reply | It slows every write, and nothing checks the bound. |
| **Wait out each node's measured error** | Chosen. Spanner does the same. |

The first member's time is the site's. Others ask it, down a tree with 64 children for each node, about once a second. A node's error is its parent's, plus half the round trip, plus 0.01% of the time since.
An entry takes the latest time that it can be, and is shown once the earliest has passed that. The commit runs meanwhile, and takes a round trip and a sync, so it usually hides the wait. Entries have whole milliseconds, which hides half a millisecond more on average.

There is no cap below half a second: a node that is unsure of the time answers later.

## What it costs

Eight `3x` nodes ran beside a standby on one busy 32-core machine, in four runs of 12 s. The figures are the stages `clock_error`, `clock_wait` and `commit`.

| Writes a second | Mean error of a node | Samples above 1 ms | Mean commit | Commits that waited |
| ---: | ---: | ---: | ---: | ---: |
| 500 | 0.16 and 0.18 ms | 0 of 192 | 3.3 and 4.2 ms | 1 of 12,066, for 0.1 ms |
| 40,000 | 0.28 and 0.27 ms | 0 of 200 | 8.2 and 8.4 ms | 0 of 18,358 |

Those nodes shared one monotonic clock, so this measures the bound, and no real drift. Separate machines, quicker disks and a second level of the tree are unmeasured.

In simulation, calls that were 40 ms slow in one direction put two owners 20 ms apart. Without the wait, dependent writes were out of order by up to 39 ms. With it none was: see `SteadyClock.OrdersDependentWritesAcrossNodesWhoseTimesAreApart`.

## One ruler

That held only while all nodes followed one leader. A node that takes the lead calls its error zero, while others' errors still refer to the last leader. A partition can leave two leaders for good. Both tore a cut in simulation.

| Option | What came of it |
| --- | --- |
| A new leader keeps its old error for five seconds | Built first. It narrows the window, and proves nothing. |
| A leader holds a lease in etcd | Reasoned only. Without etcd every error would grow by 6 ms a minute, and writes would slow down with it. |
| Site time is the median of a majority's clocks | Reasoned only. A site can write with no majority, and the voters change. |
| **Record whose clock it was, and cut only where all logs agree** | Chosen. It needs no agreement on who leads. |

A *ruler* is one machine's monotonic clock plus a fixed offset. Every error is measured against one, and a log begins a new term when its owner's changes.

**Invariant.** In every log, the last entry that a cut keeps and the first that it drops have one ruler, the same for all logs. Nothing that is dropped was shown before that ruler reached the cut, and all that is kept took its time before then.
Other entries may have any ruler. The search goes back through the logs' changes of ruler until that holds, and is refused if they are trimmed. A standby keeps the log for that earlier moment, unless it falls a minute behind logs that are level.

An heir with another ruler cannot tell whether the last entry's time has passed. So no entry is committed more than 4 ms before its time, and such an heir waits 4 ms. With an error above 2 ms, part of the wait therefore comes before the commit, and is no longer hidden.

`testkit/model/rulers.pml` holds in 3.2 million states, and each of five weakenings fails. One of them looks only at the entries that are dropped.

At first the first member always made its own clock the ruler. Every site then changed rulers five seconds after its start, and the new terms upset 16 simulated tests, most of them of landing.
Now the ruler stays on its node until that is down, slow or out of reach, and the first member reads it from there. That can add one round trip to the errors in the table above, which were measured before.

A change of ruler costs each log a term, and a cut that falls in one drops a few seconds more. Neither was measured on real processes.

## Where a new ruler begins

A ruler began at its node's estimate, which is the middle of one call. A slow call [moved the whole site's time](bugs/restarted-ruler-expires-keys-early.md) by half of its length.

| Option | What came of it |
| --- | --- |
| Ask up to three times, and take the best answer | With every node stuttering, deadlines still moved by up to 111 ms early and 132 late. |
| Begin at the estimate less its error | Never early, but up to 188 ms late, and entries' dates went back. Reverted. |
| **Keep bounds that outlast rulers and restarts** | Chosen. No simulated case moves the time ahead, or back by 5 ms. |

The nodes knew the time well, and threw that away: at a restart, since the `clock` file was good only to 100 ms, and at each change of ruler, since an error holds against one ruler only.
Now each node also intersects the intervals that all its answers prove, widened by 0.01% of the time between them. It rewrites the file about every 10 s, with no sync. The estimate and its error still order entries, so the model is unchanged.

**Invariant.** A lower bound rises only to what an answer proves. Within one steady clock, every ruler begins at the lower of two bounds that are within 16 ms.

At first a node with wide bounds only deferred to a surer fellow, and otherwise began at its lower bound. That seemed safe, since it could only be late. A model that tested it paused the one sure node, set a lock, and woke the node: the lock went 169 to 199 ms early. A step back is a step ahead in waiting.
Now such a node keeps its error, so its writes wait. After 30 s, if most nodes answer, it begins a new steady clock. The logs then record a [gap](gaps.md), which is the existing way to say that time is unaccounted for.

The 16 ms is a compromise. Virtual machines had round trips of over 2 ms, and a gap at each death of a ruler would give errors around every older deadline.
That left [a step of one message's delay](bugs/returning-ruler-undoes-a-small-step.md).

## A lead names its ruler

Both of those fixes tried to keep rulers so close that their difference would not matter. That cannot hold: a successor cannot know its predecessor's time exactly, and two rulers drift. So safety no longer rests on where a ruler begins, which now only keeps keys from being late.

**Invariant.** A log's time never gains on true time between any two moments, whichever node or site has the log and whichever ruler that follows.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Order rulers in etcd, and let a former one give way | A partition or a lost etcd still leaves two, and a log can move between them. A standby would still undo the step back. |
| The lowest ruler always wins | A node that wakes can take a log before it hears of that one. |
| Record a gap at each change | Every death of a ruler would give errors around deadlines. |
| Each ruler carries its ancestry, and how far it began behind | The allowance for drift grows from the fork. After a partition of an hour, keys would be 360 ms late though the clocks agreed. |
| **Nodes keep bounds between rulers, and each log converts its lead** | Chosen. It needs no agreement, and a change of ruler already costs a term. |

A node's *chart* has bounds on other rulers less its own. They come from a ruler's start and from calls, and are copied with the time, so a slow answer does not widen them.
An owner takes the lowest lead that they allow. If the log's last ruler died unheard, an earlier one serves. If it knows none, the log records a gap.

A step back is a step ahead in waiting, for any peer that heard the lead before. So terms sum the widths as the *setback*, which a peer subtracts. A promotion has no upper bound on its step, and begins a new spell instead.
Using a new spell for rulers too would have been simpler, but a peer that was cut off during the change could then not measure an outage.

The price is that each change makes keys late by up to the width, and by at least the millisecond to which leads are rounded. Before, a returning ruler gave that time back.
`testkit/model/deadlines.pml` holds in 855,019 states with three terms, and in 37 million with four. Each of five weakenings fails. Neither it nor the simulator has real drift.

## What is left

Entries of earlier releases name no ruler, and are compared as those releases did. Monotonic clocks must keep within 0.01% of each other, which a suspended machine's does not.
