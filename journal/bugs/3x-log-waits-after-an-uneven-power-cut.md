# A 3x log waits after a power cut that takes its nodes one by one (open below ten nodes)

**Found by** a model testing [commits on five of six holders](3x-log-waits-after-a-power-cut.md).

**Showed** Six nodes under load were killed 5 or 30 ms apart, and the last two stayed off. Logs waited for those two. Nodes that went silent instead did that at 300 ms apart, but not at 100. No data was lost.

**Cause** The survivors cannot tell a power cut from single failures, so they open extents on whoever is left. A takeover can do without no holder of an extent that has four or fewer.

**Fix** A site of ten or more opens an extent on fewer than six holders only while more than half of its nodes are alive, or after 10 s. It pings late holders, and a dead one is no reason to do without extra ones.
A smaller site has fewer than six left while most are alive, which is an ordinary failure, so it cannot wait. `status` tells it so. Starting or evicting the absent nodes ends the wait.

**Test** `PowerCutOfMany.*`, which failed before, `LossOfMany.*` and `testkit/model/narrowing.pml`. On six nodes, `OpenBug.ALogWaitsAfterAPowerCutThatTakesNodesOneByOne` is expected to fail. `PowerCutOfSix.AtOnceInEvenDomainsLeavesTheLogWritable` is its control.

**Wrong guesses** That it would do to put off a narrower spare for a second, while the open extent still commits. With that change the test's log waited as before. Six holders stop committing at the second death, and the next write then needs an extent on four. Putting that off too was not tried: writes would wait on dead nodes whenever two fail, and a slower cut would outlast any delay.

**Cost** A large site that is left with three to five nodes holds up writes and takeovers for 10 s.
