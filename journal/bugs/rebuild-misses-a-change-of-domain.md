# A rebuild missed that a holder had changed its domain

**Found by** a model running seeds: 2009340, on a `3x` site with two racks. It was not shown on real processes.

**Showed** For 2.2 s every copy of an extent was in one rack. Nothing was lost, but the loss of that rack would then have lost data.

**Cause** A holder was carried to the first rack with its disk. The log's heir had an older view, in which that holder still stood in the second. So it replaced the only copy that really stood there with one in the first.
Repair spread the copies again once the owner had heard of the move.

**Fix** A node that has blocks is refused under a domain that another member is in. It may take one of its own, as when its host is renamed, since that puts no two blocks together. Its join then expects that nobody has joined meanwhile.
`recover` keeps the domain that the roster has, or it would let a move in. A fresh view before each rebuild would only have narrowed the window.

**Test** `ChangeOfDomain.*`. They replace the expected failure in the repair rig, which changed a record that no node can change now. The simulator's strike moves a node only to a rack of its own.

**Cost** Naming racks for the first time on a running site means draining and emptying all but one node of each rack.
