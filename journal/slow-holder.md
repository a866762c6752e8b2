# When to leave a slow holder

**Problem.** A commit waits for every holder, so one stalled node stops the log for `log.slow_holder`. Leaving too soon
costs a new extent and a directory edit for each log, just when the cluster is busy.

Commit c03c8cf has every option behind a switch or a setting, and 6914b71 removes the switches.
Run `bench/tradeoffs.py holders` there. Three runs of 4 s each, with 4 + 18 nodes on 12 cores of a 32-core virtual
machine, sharing one disk. Other tenants of its host slowed the second and third.

**False alarms,** with nothing stalled and 16 logs unpaced:

| Setting | Extents left | Thousand writes a second | Worst lag p99 ms |
| --- | --- | --- | --- |
| 10 ms | 130, 122, 37 | 1,406, 1,131, 860 | 524, 705, 248 |
| 100 ms | 0, 0, 0 | 1,489, 1,027, 1,180 | 156, 199, 147 |
| 300 ms | 0, 0, 0 | 1,500, 859, 1,235 | 135, 158, 160 |

**Stalls.** The longest write in ms, at 5,000 a second, when holders among the 4 primary nodes stop for 1 s:

| Option | One holder | Two, 300 ms apart |
| --- | --- | --- |
| 300 ms; each extent waits in full (before c12076b, on a shared machine) | 618, 622, 622 | |
| 300 ms; a known suspect gets a tenth of the wait, if there are enough healthy nodes | 346, 309, 312 | 1,010, 1,009, 617 |
| **300 ms; and when suspects must be used, the oldest is** | 305, 357, 308 | 349, 351, 354 |
| The same at 100 ms | 127, 135, 107 | 129, 132, 137 |

**Chosen:** 300 ms. 100 ms was as quiet here, but 256 logs on one overloaded disk raised storms of alarms even at 300.

**Wrong guess.** That a stall costs the setting once. The spare extent and the directory often share the stalled
holder, and each waited for it again. The first fix worked only while no suspect was needed: after two stalls among four
nodes, the log could move back onto the one that was still stopped.

**Storms.** `harbor chaos --logs 256 --seed 7 --seconds 40`, on 4 cores of a machine at load average 50 to 95, kept every
promise. But logs left an extent as slow 23,500 times in its five minutes, up to 437 times a second for one holder. Each
log decided alone, and each move added to the overload.

A node now waits longer once it has raised more alarms than one fault explains. That halves the moves without ending them, and later runs
of that command, on a busier machine, failed to make progress in time. [Slow disks](slow-disks.md#when-every-disk-is-slow) has the figures, and [overload](overload.md) the cure.

Two cases never reach this setting, and have their own cures: [a hiccup](hiccups.md), and [a disk that is steadily slow](slow-disks.md).
