# A restored etcd turned replaced nodes away, and told the operator to empty them

**Found by** a model testing the operator's tools.

**Showed** etcd was restored from while three nodes were evicted. They had since come back on new disks, and now exited. `recover --force` refused without them, and emptying them as told lost every key.

**Cause** A node took etcd's word for its eviction, though its own roster knew of a later duty.

**Fix** Such a node stays up, says that etcd is older than the disks, and answers `recover`.

**Test** `RestoredEtcd.DoesNotTurnAwayTheNodesThatReplacedEvictedOnes`, which failed before.

**Cost** None.
