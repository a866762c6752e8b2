# Moving data onto new nodes

**Problem.** New tables go to all nodes alike, so a new node catches up only as fast as compaction rewrites old ones, and
cold data is never rewritten. The disks that made the operator add nodes stay full. Yet placement is random, and a balancer
that chases chance would copy blocks for ever.

## The first design moved nothing in a small cluster

Each owner judged by its own log: a node was needy if it was a quarter and three standard deviations below the mean. That needs
no messages, and it passed its simulated test, which had 80 tables in one log. With n copies a node the deviation is about
the root of n, so even an empty node was needy only above nine copies a node in each log.

On real processes we loaded 1 GB into 12 logs, and then added 2 nodes to a primary of 4 and 4 to a standby of 14, under 2,000
writes a second. The balancer looked every second. The machine was shared. One run each:

| Judged by | New nodes' tables as a part of the mean: primary / standby | Settled after | MB moved before the nodes were added | Lag per write, p99 |
| --- | --- | --- | --- | --- |
| One log | 0 / 0, after 45 s | | 0 | 130 ms |
| Also each disk's bytes, as last swept | 0.92 to 1.00 / 0.95 to 0.98 | 29 s | 653 | 87 ms |
| Also each disk's tables, asked again before acting | 0.84 to 0.92 / 0.88 to 0.99 | 29 s | 172 | 79 ms |

We chose the last; the first is the parent of commit 4e9cf43. The sum over all logs varies far less by chance than one log does, and the
sweep visits every node anyway, so it costs one more field. The rule for one log stays, since a large log sweeps slowly.
In the last run the primary moved 882 MB after the nodes were added and the standby 333 MB, where even shares need 1,006 and 312.
`tests/processes/test_rebalance.py` is a smaller version, and fails on the first design.

A full cluster recovers too. Three nodes with a limit of 300 MiB refused writes after 985 values. With a fourth they took 1,379.

Reasoned, not built:

| Option | Trouble |
| --- | --- |
| No allowance for chance | Small logs would move a part of every table that compaction writes, and break up the placement groups. |
| Record when a node joined, and fill those that are new | Nodes of a slow first deployment are all new. A disk that was replaced is not. |
| Ask every node for its bytes in each round | Logs times nodes calls: 40,000 a minute at 200 of each. |

## What went wrong on the way

- **Old figures.** While data grows, the node that was swept longest ago looks emptiest, and log extents are uneven by design.
  That is the second row. The 172 MB that remain are 6% of what was loaded, with sixty times the default number of rounds.
- **A move that never ends.** With the true deviation, one extent on 14 of 15 nodes makes the fifteenth needy, and then the donor.
  A test of stragglers caught it. A gap must now exceed the largest copy. In 40 simulated steady clusters, 12 of 5,018 copies moved,
  and then none.
- **Stopping early.** A round has 1,024 moves, and a node stopped being needy a quarter below the mean. It now stays needy while
  the last round gave it something.
- **Less than one copy.** In a wide cluster a node's due of a small log is a fraction of a copy. Each log rounds it up or down at
  random, so that the sum comes out right.
- **Late logs gave nothing.** `tests/processes/test_rebalance.py` failed once in CI. Logs learn of an empty disk at different moments, and the
  first few lifted it to within three deviations of the mean, where the others saw no need. With one table a log, one copy is enough for that.
  The allowance for whole disks is now one deviation; the test is unchanged. We thought that the rule of a tenth would keep large clusters still.

| Deviations allowed for a disk | The test's emptiest new primary node, as a part of the mean | Runs at 0.5 or less |
| ---: | --- | --- |
| 3 | 0.33 to 0.83, after 22 s | 7 of 12 |
| 2 | 0.49 to 1.01, after 22 s | 2 of 12 |
| 1 | 0.82 to 1.01, after 42 s | 0 of 16 |

The counts of steady moves above were made with three deviations. Their test, which allows 1% of the copies, passes with one.

## It moved half of a healthy cluster

**How we knew.** `harbor status` on the primary showed repair at 1.9 GB/s in a full-size run, with nothing lost. The 400 nodes held 400 GB, and
moved 217 GB in five waves. A node had about 30 copies, so chance alone left one in six over a tenth below the mean. Each log then gave such a
node its own mean, because it had no copy there, as it has none on most nodes. A disk that lacked a fifth got a whole share more, and the donors
were needy in the next wave.

| A needy disk gets from each log | Copies moved, of 1,920 | Given above the mean | The new node, of 24 |
| --- | ---: | ---: | ---: |
| The log's mean | 574 | 74 | 17 |
| **The part of that mean which the disk lacks** | 94 | 0 | 23 |

That is `Balance.ManySmallLogsTogetherGiveADiskOnlyWhatItLacks`, with 80 nodes and logs. The rounding is now drawn in each round: with a fixed
one, a log that gave nothing to an empty disk would never give to a half-full one.

**The first tests did not reproduce it.** The logs must look at the same moment, a move must take longer than asking a disk again, and the sweeps
must already have seen every disk. All three hold in a real cluster a few minutes after it starts.

**It went on.** With that change and no writes at all, the 400 nodes still moved 174 GB in ten minutes. Their data had just shrunk by a third, after a
checkpoint. A sweep takes 13 minutes there, so the mean came from old, high figures, and every disk that had been seen lately looked empty. Only those
were asked again. Now 24 random disks are too, and the lower of the two means counts. In `Balance.DisksThatHaveAllShrunkDoNotLookEmpty` moves fell from
1,178 to 32, of which 24 are due to a drained node. A primary of 80 nodes then moved 2 GB of over 100 in ten minutes. This has not run on 400.
