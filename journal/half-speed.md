# A machine at half speed

**Problem.** A node that is stopped for 5 ms in every 10 is never 15 ms late, so [shunning](shunning.md) left it alone. It carried its own log, and then inherited one.
That cost 1,107 ms of lag where other heirs took 600. On a promoted standby, with two logs each, such a node set the write p99 at 3.3 s.

| Option | Outcome |
| --- | --- |
| A lower floor for timers' lateness | Not built. Half speed gives 1.25 ms on average, and so do busy hosts. |
| The loop's busy time against its CPU time | Not built. Backlog is worked off just after each stop, so on paper it shows 67%, not 50. |
| Timing a fixed piece of work | Not built. These machines' processors differ by a factor of two, and none of them is at fault. |
| Spin for 20 ms of CPU, and compare the time with three fellows' (834c8b5) | It took up to 33 s to find them, and shunned six sound nodes on busy 2-core hosts, whose own load preempted the spin. |
| **The same, less the time in the run queue** (995e1eb) | At full size, 58 of the 60 slowed nodes were shunned within 2.7 s and the others by 7.3 s. One sound node was shunned in 130 s, and none flapped. |

Only a node that uses a tenth of a core, and whose timers are 2 ms late, spins: at most 0.4% of a core. A rehearsal includes the check, so the node stays away.
A cap by cgroup counts as time in the run queue, and is left to the delays. A throttled clock is not seen.
