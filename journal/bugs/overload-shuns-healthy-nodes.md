# Healthy nodes were shunned when all lacked cores

**Found by** a model measuring 0.2.0 at twice its peak load.

**Showed** Healthy nodes were shunned or marked down, their logs moved, and writes had unknown outcomes. On two shared cores,
`test_a_crowd_with_the_largest_values_stays_within_the_default_memory` failed 2 times in 3.

**Cause** A busy owner on shared cores waits in the run queue, while its idle fellows wake at once and seem quick. Those waits count in its CPU's, disk's and network's delays alike.

**Fix** Each node reads its loop's mean wait for a core. A fellow counts as late by 32 such waits, and one that waits 0.5 ms is taken to wait as long as the asker would with its work.
A node whose waits reach 2 ms says that it is saturated, and gets the whole silence limit.

**Test** `Health.ALateNodeIsNotShunnedWhileItsFellowsWaitForCoresToo`, `Health.ANodeThatWaitsForCoresMayBeSilentForTheWholeLimit` and
`Symptoms.WaitingForCoresStandsOutOnlyIfFellowsHaveSomeToSpare`. The test above then passed 3 times in 3 on the same cores.

`bench/targets.py overload --scale 0.3 --seconds 15` was later run twice on each build, on 6 cores of a busy machine. 0.2.0 had 2 false deaths and a shunning in one run, and none in the other.
cf64b7e had none in either. No run had an unknown outcome, so this size shows only part of the fault. The full size was not repeated.

**Wrong guesses** Time queued against time run was too alike under light load and overload. The 32 waits alone were not enough once other programs took most of the cores.

**Cost** Where fellows wait 2 ms for a core, a node must be 200 to 320 ms late to stand out, and a hung one is marked down after 1.5 s. One read of `/proc` every 250 ms. The message of delays changed.
