# One view of health

**Problem.** Only disks could be marked slow, and a slow node kept its logs. With a tenth of each site stuttering, the worst log's lag was 332 ms at p99.

**Chosen** (7b4a342): a node judges its own delays of loop, disk and network against its fellows', and says so in its record. All that a slow node does is slow, so it can tell,
and nobody accuses another. It sends nothing while it is quick. Sharing every caller's times of every callee was not built.

With landing off, stuttering gave a p99 of 73 ms from 10 s on, and 269 ms at most before then (0735dd0, one run; see [landing](landing.md)). That includes extra holders, which
alone left 225 to 250 ms when owners stuttered. A paused owner is marked down in 300 to 400 ms, where it took 1.5 s.

**What does not work yet.** On [separate machines](fleet-runs.md), hosts at half speed in turns of 5 ms were shunned only once a failover gave them more logs, and were
taken back 12 s later. Two restarted hosts' nodes were shunned too. Each such move costs cold reads. What one false alarm costs was not recorded.
