# `recover` waited for a dead node if etcd and two nodes died together

**Found by** a model that attacked [the roll call](recover-waits-with-one-node-emptied-and-one-dead.md).

**Showed** On `3x`, etcd and two of six nodes were killed at once. etcd and one of the nodes came back empty. `recover` exited with 1, and no log was served until the other node was back. No data was lost.

**Cause** The surviving owners had lost holders. Each wrote a new directory's snapshot, and could not move the pointer to it. An heir counted every holder of such a directory among the nodes that might hide a later one.

**Fix** The heir reads those directories anyway. It no longer counts a node for one that has a whole snapshot and nothing after it, if every copy that was shown could be read.
The invariant is that a log commits nothing under a directory until k+m holders have its third record. A node that has run throughout and has only the first is not one of those.

**Test** `AbsentHolders.HoldUpNoRecoverIfTwoDiedTogetherWithEtcd`, which failed before. The tester's script now passes on real processes, with ten directories half begun. No Spin model has the roll call.

**Cost** None.
