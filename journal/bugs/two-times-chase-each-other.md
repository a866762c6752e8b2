# Two steady times chased each other round the nodes for good

**Found by** a model testing the fix for [the old time](paused-nodes-bring-back-the-old-time.md), in the simulator.

**Showed** Five of nine nodes booted a day behind, and the other four resumed after the clocks' trial. Each node then jumped by a day every second or two, for as long as the test ran.

**Cause** After the trial, each node took the median of its next four. With two blocks of neighbours, that only moves the border.

**Fix** The later base always wins, since it takes most members to make one.

**Test** `TheOldTime.GivesWayOnEveryNodeEvenAfterTheTrial`, which failed before.

**Wrong guesses** None.

**Cost** None.
