# Where status gets its figures

**Problem.** An operator asks for rates (link use, repair pace, time until a disk fills), but a node's
status holds only counters, and a log's counters start again at each handoff. Nothing central may
grow with the cluster, so there is no collector to keep history in.

| Option | Cost |
| --- | --- |
| The command samples twice | Every call takes the length of its window, and a window short enough to wait for is too short for repair (below). Not built. |
| Each node samples itself once a second | 300 small samples a node. One round of questions gives every rate. Chosen. |

On 96 nodes `harbor status` took 0.26 to 0.42 s, with 0.08 s of CPU, on a 32-core machine shared
with other work (load average 140). A node's own survey of them took 0.21 s the first time and 12 to
16 ms once connected. New connections are the cost, so the time limit grows with the members.

**Wrong guesses.**

- One 5 s window for all rates. Rebuilding a 20 MB node at 50,000 writes a second came in two bursts
  10 s apart, so the report swung between "4 s left" and "not running". Repair now has 30 s. The
  estimate is pessimistic for that long after a rebuild starts: 24 s for what took 10.
- Recording rules in a group of their own. Prometheus orders rules only within a group, so an alert
  sometimes saw the figure from the round before. The rule tests failed by exactly one interval.

**Unknown is not 0.** A worst lag over some of the logs would read as good news, so it is null, with
the known part under another name. A count of degraded stripes over some of the logs is still worth
acting on, so it is given unless it is 0.
