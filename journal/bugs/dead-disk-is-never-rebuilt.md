# A dead disk under a running node was never rebuilt

**Found by** a model testing the storage.

**Showed** Its stripes counted as whole. After four more losses, covered keys were gone.

**Cause** Cause 10: the node answered pings, and the survey dropped its failed listings.

**Fix** A listing that fails with an I/O error makes the node's copies count as those of a down node, until one succeeds. A disk whose test writes
fail also gets test reads past the cache, and fails its listings if those fail or hang for a minute.

**Test** `Margin.ADeadDiskUnderARunningNodeCountsAsLostAndIsRebuiltAfterTheDelay`, and two beside it.

**Wrong guesses** Listings alone are not enough, since names and sizes stay cached. Rebuilding at once would move terabytes for a loose cable.

**Cost** None while disks are well. A log notices within one round of its sweep, at 2 s for each node.
