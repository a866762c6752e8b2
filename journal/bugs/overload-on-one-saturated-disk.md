# Overload on one saturated disk shunned nodes

**Found by** `bench/targets.py overload --seconds 10` on d1650380, with 60 nodes on one virtual disk. A model traced it in the simulator.

**Showed** Two runs did 68 and 98% of the peak, and lagged 6.0 and 3.6 s before the clients' backlog was done. In the second, three nodes were shunned for their disk and one log moved. No outcome was unknown.
In the simulator, all disks took the same 0.1 to 1 s for a sync, in four bursts of 4 s. In four shapes of five, 10 to 24 nodes were shunned.

**Cause** A node added a sample of its disk only for periods in which it had timed something, and an idle node probes only every 2 s. So the samples of two nodes covered different times.
An idle fellow that had yet to notice a burst seemed quick. And an idle node still had the last burst among its samples, when busy fellows had forgotten it.

**Fix** Every period adds a sample, which may say that nothing was timed. A fellow counts only if it has timed its disk in four of the last eight periods, and it starts to probe when a node that doubts its own disk asks.
None of the five shapes then shunned a node. Fourteen real nodes on one file system, which was frozen in such bursts, were shunned 14 times before and never after, in one run each. The benchmark was not run again, so it may have had other causes too.

That fix at first hid a slow disk whose commits were over a second apart, since too few periods were late. The full CI showed it. A node now probes in the periods after a late one too.

**Cost** Among idle fellows, a slow disk is shunned about a second later. Each of them syncs four small probes a second while it is asked. The question has a new field, which 0.4.0 ignores.

**Left** The lag is a matter of speed. Syncs took 0.5 to 1 s at p99, and a write waits for about four of them in turn. With the data in memory, the same build did 101% and lagged 0.6 s. See [twice the peak](../twice-the-peak.md).

**Test** `OneSaturatedDisk.ShunsNoNode`, which failed before, `SlowDisk.IsMarkedThoughItsFellowsAreIdle` and `SlowDisk.IsMarkedThoughCommitsAreRare`.

## Again, when other changes shifted the test's timing

The test failed with this code unchanged. Run on 40 seeds in place of its one, its first shape failed 4.
An idle fellow had begun to probe only seven periods before, so by the rule for fitful disks it still seemed quick, though two of those probes were late. The exception for a fellow that has just turned noisy allowed only one.
It now allows any number, if all are in the latest eight periods. Then 1 seed of 60 failed. The change was not run on separate machines.

In that seed the burst was leaving the window of 40 periods, and the idle fellows had timed only its end.

## The third time

Cheaper reads shifted the timing again, and the test's own seed met that case. So the rule that a fellow must have timed four of its last eight periods is gone. A node now counts, against each fellow, only those of its late periods that the fellow timed too.
A fitful disk among idle fellows is therefore shunned later, since they probe only once it asks. `Symptoms.AnOldBurstThatIdleFellowsTimedOnlyInPartMakesNoDiskStandOut` was an expected failure before.
