# How fast repair goes

**Problem.** Unthrottled traffic took a commit's p99 from 16 to 120 ms in the first fan-out experiment. A fixed rate that is safe at
peak load wastes an idle cluster, and one that is safe when idle starves shipping.

**Chosen.** Each owner halves its budget while lag is over a target, and otherwise raises it, but only while the budget is what holds
repair back. If it grew all the time, it would be far above the real rate when lag rose, and halving would do nothing. A floor keeps
a lagging cluster from never repairing. `bench/repair.py lag` runs the two fixed alternatives too: no limit, and the floor alone.

Worst log's lag during rebuilds, p99 ms, two runs each, at 20,000 writes a second. The machine was shared, at a load average of 45 to 140.

| Cores | Nodes lost at a time | Floor | No limit | Steered to 150 ms | Floor alone |
| ---: | ---: | --- | ---: | ---: | ---: |
| 32 | 2 | 8 MiB/s | 154, 147 | 150, 180 | not run |
| 8 | 1 | 8 MiB/s | 201, 133 | 203, 143 | 319, 121 |

The run on 4 cores with a floor of 1 MiB/s is in `docs/repair.md`. It is the only one in which the three differ in the expected order.

**Wrong guess:** that one machine would show the failure. It has no network to fill, helpers read from the page cache, and lag with no repair
at all reached 639 ms in one of these runs. That steering holds repair to its floor, and that the floor rises as the margin shrinks, is
checked in simulation (`LagSlowsItToAFloorThatRisesAsTheMarginShrinks`). What it is worth needs separate machines with capped disks.
