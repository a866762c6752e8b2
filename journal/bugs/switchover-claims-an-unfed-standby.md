# `switchover` called a forked cluster a standby of the primary

**Found by** a model testing the changes of role.

**Showed** Run from a third cluster to one that was the primary already, it exited 0, though nothing was ever shipped.

**Cause** Cause 1: it took that for its own finished run, and checked nothing.

**Fix** The primary must ship to the cluster, reach it, hold all that it holds, and still have the entries that follow.

**Test** `Switchover.DoesNotCallAClusterTheStandbyOfAPrimaryThatSendsItNothing`.

**Wrong guesses** None.

**Cost** None.
