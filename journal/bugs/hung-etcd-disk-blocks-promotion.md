# One hung disk under etcd blocked a promotion

**Found by** a model testing the faults that other systems have reported.

**Showed** With the disk of one of three members frozen, 4 of 6 logs stayed standbys after two runs of `promote`.

**Cause** Cause 10: a node left a watch only when it fell silent. A member whose disk hangs never learns that it has lost its leader, and goes on reporting progress at its old revision.

**Fix** Every 3 s a watcher learns etcd's revision from a transaction, which any member may answer. It leaves a watch that has not reached that revision 3 s later.

**Test** `test_nodes_leave_a_watch_that_reports_progress_and_never_advances`.

**Wrong guesses** None.

**Cost** One empty transaction every 3 s from each of the few nodes that watch etcd.
