# `recover` missed a disk that was emptied while it ran

**Found by** seed 3009593. On real processes the guard was skipped in 3 of 3 runs, though no log closed there.

**Showed** Two nodes were silent, and a third was wiped after it had answered. `recover` counted two losses, not three, and advised `accept-loss --empty` for a log that was whole.

**Cause** It asked once which disks were empty, and its later calls accepted any process of a node.

**Fix** The later calls name the process that answered. One that has restarted counts as missing.

**Test** `Witnesses.CountADiskThatIsEmptiedWhileRecoverRunsAsMissing`.
