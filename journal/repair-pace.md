# How fast repair goes

**Problem.** Unthrottled traffic took a commit's p99 from 16 to 120 ms in the first fan-out experiment. A fixed rate that is safe at
peak load wastes an idle cluster, and one that is safe when idle starves shipping.

**Chosen.** Each owner halves its budget while lag is over a target, and otherwise raises it, but only while the budget is what holds
repair back. If it grew all the time, it would be far above the real rate when lag rose, and halving would do nothing. A floor keeps
a lagging cluster from never repairing. We ran the two fixed alternatives too: no limit, and the floor alone.

Worst log's lag during rebuilds, p99 ms, two runs each, at 20,000 writes a second. The machine was shared, at a load average of 45 to 140.

| Cores | Nodes lost at a time | Floor | No limit | Steered to 150 ms | Floor alone |
| ---: | ---: | --- | ---: | ---: | ---: |
| 32 | 2 | 8 MiB/s | 154, 147 | 150, 180 | not run |
| 8 | 1 | 8 MiB/s | 201, 133 | 203, 143 | 319, 121 |

Only on 4 cores with a floor of 1 MiB/s did the three differ in the expected order: 164 and 270, 160 and 180, 113 and 120.

**Wrong guess:** that one machine would show the failure. It has no network to fill, helpers read from the page cache, and lag with no repair
at all reached 639 ms in one of these runs. That steering holds repair to its floor, and that the floor rises as the margin shrinks, is
checked in simulation (`LagSlowsItToAFloorThatRisesAsTheMarginShrinks`).

## On separate machines

**Wrong guess:** that the rate was what hurt. On 20 machines with 1 Gbit/s cards, steering took repair down to about its floor and lag stayed
over the target. Bursts hurt, at three scales, and each needed its own bound. One run each; lag is the worst log's, in ms.

| Machines | Version | Lag during rebuilds | MB/s read for each survivor |
| --- | --- | --- | ---: |
| 20 DR nodes | Steering alone (3d94e5e) | p99 436, max 587 | 10 |
| | With [a window](repair-window.md) at each worker (7029cda) | p99 124, max 149 | 22 |
| 200 DR nodes | The same (8356997) | peaks of 343, 417, 242, 233, 306 | 30 |
| | Each extent read evenly, and growth only below half the target (4c458d3) | peaks of 197, 265, 229; and 649 when a machine stalled | 30 |
| | Growth only below a third of the target (64955fb) | p99 334, in [the first full run](full-size.md#runs-of-ten-minutes) | 21 |

![Steering alone, on 20 machines](images/rebuild-before.png)

At 200 nodes the peaks were on a few logs, and lag per write stayed under 142 ms. An owner sees two logs of 400, so most saw nothing wrong
and kept raising their rates. We took the cause to be machines whose five workers all ran at their windows' full speed at once.

**Chosen:** a usual rate, three times the floor, that just meets the goal of 8 TB in 4 hours. Lag is not spent on going faster than that.
Half the target was the first threshold, but an owner's own lag under load is 50 to 65 ms, so it changed nothing.

**The price** was idle speed. With 40 writes a second a rebuild read 24 MB/s for each survivor, a fifth of what the disks allow.

## Busy and idle

**Wrong guess:** that low lag shows an idle cluster. The link makes most of lag: over 40 ms an idle log's is about 50, right at the threshold,
and over 80 ms it could never be below. With the link cut, and so no lag to steer by, the full run's rebuilds had read 50 MB/s.

**Chosen** (42bfae3): each disk says whether clients keep it busy. If so, repair keeps to its usual rate however low the lag. If not, the
budget doubles until the workers cannot keep up, and [their windows](repair-window.md#busy-and-idle) widen. Lag still halves it in both.

| Changed with it | Because |
| --- | --- |
| An owner's rate follows its backlog, up to 2.5 times the mean | By chance some logs lose twice as many copies as the mean, and went on long after the others. |
| A new copy goes to the longest-waiting of 6 random nodes | With one draw some workers got half as much again as the mean. |
| The kernel's readahead is off (14f3119) | A rebuild reads parts of copies, and the disks read a tenth more than it asked for. |

20 DR machines, whose disks and cards allow 125 to 131 MB/s. These changes were measured only together, and with those for
[slow disks](slow-disks.md).

| Case | Before (ff76468) | After (35b8564 and 471aa12) |
| --- | --- | --- |
| Idle: MB/s read for each survivor | 24 | 70 to 78 |
| Four nodes lost under load: worst log's lag p99 in ms, at MB/s | 130 at 23 | 186 at 43 |

That is about 60% of the limit. [The last section](#what-limits-an-idle-rebuild) says why.

**A switch that stopped working.** The testbed turned steering off by raising `repair.lag_target`. Now the usual rate caps a busy cluster whatever
its lag, so that changed nothing: 26 MB/s and 127 ms on the 20 machines. It now raises `repair.floor_rate` too. On the testbed, with an 80 ms link
and 10 cores, lag then went from 131 ms to 414 during a rebuild at 28 MB/s.

**Surprise.** On the 20 machines, with both lifted, a rebuild read 73 MB/s and lag was 128 ms (d63ed86, one run). There the windows are enough, and the
usual rate gives up two thirds of the speed. It stays the default, since at full size even that rate missed the target in one run of two.

**Not tried:** sharing the worst lag of all logs among owners. It needs a new message through the relays, and would let one stuck log hold
all repair at its floor.

## What limits an idle rebuild

**Problem.** 70 MB/s from disks that allow 131. We suspected IOPS, the writes of new copies, too few reads in flight, and uneven helpers.

One build had a switch for each suspect (c10fbee). Every run began from the same saved disks: 20 hosts of 700 MB, on a quiet machine, with layered piggybacks.
Rates are percentages of the disks' cap, from their own counters.

| Change | Runs | Once under way | First 95% of the bytes | Worst log's lag, p99 ms |
| --- | ---: | ---: | ---: | ---: |
| None | 2 | 70, 74 | 52, 51 | 127, 113 |
| **Cards of 10 Gbit/s** | 1 | 94 or more | 66 | 59 |
| One part in each call, not two | 1 | 74 | 51 | 119 |
| That, with 8 rebuilds for each owner, and windows that shrink in proportion to their width | 2 | 74, 74 | 51, 55 | 127, 127 |
| That, with windows aimed at 40 ms, and a budget that starts four times as high | 1 | 76 | 64 | 127 |

**It is the cards**, which were capped just below the disks. No disk did over 660 reads a second, the busiest helper read 1.08 times the mean, and lag never
halved a budget. Every node both sends and receives, to and from whomever the placement chose, so some cards queue while others rest. Only deeper queues fill
them all, and commits wait in those. With every speed and time scaled by 8, on a busy machine, one run each:

| Pieces in flight at a worker | Once under way | Lag p99 in ms, divided by 8 |
| ---: | ---: | ---: |
| 8 | 73 | 119 |
| 13 | 80 | 295 |
| 17 | 86 | 590 |

The rest of the 70 MB/s was the length of the test. The budget needs 0.6 s to grow, and the last extents leave workers idle. Neither counts in a rebuild of hours.

**Nothing was kept.** Two or three points are within the runs' spread, and the higher start saves 0.4 s once. The gain came from elsewhere: at the same rate of
reads, [layered piggybacks](table-coding.md#layered-piggybacks) rebuild half as much again.

**Wrong guesses.** A capped disk serves 13 MB at once and then stalls for 90 ms, and we took that for the cause; a model of it lost nothing. A trace showed a third of the
workers held at their narrowest window by the others' queues. Making windows fairer evened them out, and left the total where it was. On the shared machine the same
settings gave 40 to 63, so a dozen runs there decided nothing.

**Not tried:** sending commits ahead of bulk bytes at the card, which would let the queues be deep. It needs a queueing discipline on every host and switch.

**"Off" did not show the failure,** since it left the windows on, and its plot was from another commit than the other's. No setting removes the windows, nor should one.
The testbed now takes a patched build for that case. A second pair of runs was cut short by our own time limit.

## Lag that repair does not cause

**Problem.** In the first minutes of a depth run on separate machines, the primary's hosts were saturated and the lag was about 500 ms. DR was 70% idle. Yet repair sat at its floor, reading 9 MB/s on each node.
One rebuild of 3.97 GB took 258 s, which is 0.31 of the goal's pace. It read 7.6 bytes for each rebuilt, since most of that young site was log and history. A link with a round trip of over 150 ms would do the same, always.

| Option | Verdict |
| --- | --- |
| A floor that meets the goal | It would have to be 21 MB/s at that ratio, which is nearly the usual rate. Steering would then do nothing. |
| The source reports only the trip's time above its base | A saturated source is slow to read its receipts too, so that is not DR's share either. It also changes the wire. Not built. |
| **Try it: lag that keeps repair at its floor for most of 20 s is not repair's** | Chosen. For five minutes the limit is then a quarter above that lag, and at most 150 ms above. |

At half the load the pace was 0.31 again, with reads of 10 to 13 MB/s, which we take for a lag that kept crossing the target. The first version asked for 20 s in a row at the floor, and would have missed that.
The trial is repeated after those five minutes, so a cause that has gone is forgotten. Lag that keeps growing passes any such limit, and keeps repair at its floor.

**The price.** Repair now goes at its usual rate during a long catch-up, as long as the lag still falls.
This was checked only in simulation. At the usual rate and that ratio the pace would be 1.2 at best, before the trials and the last extents.

**Left as it is.** At the floor an owner's rate does not follow its backlog, so the last 40% of that rebuild's time ran at under half of the floor. Moves to the node that came back empty share the budget, and count as rebuilt.
