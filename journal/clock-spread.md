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

There is no cap below half a second, and so no state in which a cut must be refused: a node that is unsure of the time answers later.

## What it costs

Eight `3x` nodes ran beside a standby on one busy 32-core machine, in four runs of 12 s. The figures are the stages `clock_error`, `clock_wait` and `commit`.

| Writes a second | Mean error of a node | Samples above 1 ms | Mean commit | Commits that waited |
| ---: | ---: | ---: | ---: | ---: |
| 500 | 0.16 and 0.18 ms | 0 of 192 | 3.3 and 4.2 ms | 1 of 12,066, for 0.1 ms |
| 40,000 | 0.28 and 0.27 ms | 0 of 200 | 8.2 and 8.4 ms | 0 of 18,358 |

Those nodes shared one monotonic clock, so this measures the bound, and no real drift. Separate machines, quicker disks and a second level of the tree are unmeasured.

In simulation, calls that were 40 ms slow in one direction put two owners 20 ms apart. Without the wait, dependent writes were out of order by up to 39 ms. With it none was: see `SteadyClock.OrdersDependentWritesAcrossNodesWhoseTimesAreApart`.

## What is left

A node that takes the lead keeps its old error for five seconds, unless that is above 2 ms, so that its bounds still cover the last leader's time. That is not proved for every order of events. Two leaders on the sides of a partial partition drift apart unseen.
