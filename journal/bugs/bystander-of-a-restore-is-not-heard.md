# A log served its past beside a node that knew better

**Found by** a model testing [what was said to have no trace](a-past-with-no-trace-in-reach-is-served.md).

**Showed** etcd and a log's first holders were put back to before its true holders were added, and those stayed off. The log opened on its old state, though a drained node had seen it all.
Repair then deleted a newer copy on that node.

**Cause** Only a directory counted as a witness.

**Fix** Each node keeps the newest record that it saw in etcd, on its disk too, and lets go of it only once etcd has borne it out. If the key has changed since, etcd is asked for it at that revision.
For a past that etcd no longer keeps, the node has counts that only grow, and its roster. A takeover that asks every node looks their records up too.
Whoever finds something forgotten writes a mark to etcd. Until `recover`, no log opens and repair surveys no node, and nodes that knew no better close their logs.

**Test** `Bystander.*` and `tests/processes/test_bystander.py`, which failed before.

**Wrong guesses** Comparing revisions alone fails once they have caught up. Putting the doubt in the pointer at once lost the name of the other directory, by which `recover` tells two histories apart; so the takeover goes on looking.

**Cost** Within seconds of a change of members, owners or settings, each node reads etcd and syncs a small file. A takeover that asks every node sends twice as many calls, and reads etcd once more.
A restore that no log would have noticed now needs `recover` too.
