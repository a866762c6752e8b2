# A rebuild misses that a holder has changed its domain (open)

**Found by** a model running seeds: 2009340, on a `3x` site with two racks. It was not shown on real processes.

**Showed** For 2.2 s every copy of an extent was in one rack. Nothing was lost, but the loss of that rack would then have lost data.

**Cause** A holder was carried to the first rack with its disk. The log's heir had an older view, in which that holder still stood in the second. So it replaced the only copy that really stood there with one in the first.
Repair spread the copies again once the owner had heard of the move.

**Attempt** None. It was found minutes before the release. A fresh view before each rebuild would narrow the window, and make repair wait for etcd. It would not close it, since a move just after the rebuild has the same effect.
To close it, a node would have to be drained before it may join in another domain.

**Test** `OpenBug.AnOwnerThatHasNotHeardOfAMoveRebuildsTheLastCopyIntoTheSameDomain`, which also requires that the copies are spread afterwards.
