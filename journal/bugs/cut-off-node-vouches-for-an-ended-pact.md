# A node that was cut off vouches for a pact that its site has ended and forgotten (open)

**Found by** a model that [tested](../testing-the-fence-again.md) the fix of [an earlier bug](heir-forgets-that-it-ended-a-pact.md), by reading it.

**Showed** One node of the heir was cut off. So was the witness, and the other nodes released the primary from its pact. Those nodes and etcd were put back to a snapshot, with no `recover`. The absent node then returned.
On real processes, `promote` needed no flag and said "The old primary is fenced", and both sites answered a `SET` with `OK`. There the node was paused, and had lost its connection to etcd. In the simulator the heir caught up, and promoted itself.
By reasoning, replies that the primary gave alone after that end are lost too.

**Cause** The invariant is too weak. A node that has run since before the pact need not have heard of its end, so it sees no settings go back, and keeps the run. `HeirRuns::Recall` takes the word of any one node.

**What prevents it** Each of these did in the simulator, and the first also on real processes.

- The absent node restarts. In the simulator it was also put back.
- `recover --force` is run after the restore, as the docs ask.
- The node has seen the end. It then finds that etcd is old.

| Option, none built | Why not now |
| --- | --- |
| A node forgets its runs once it has been without etcd for some seconds. | An operator ends a pact at once, so safety would rest on a restore taking longer than a timer. |
| A node forgets them when it is marked down. | It can be back before the restored etcd has marked it. |
| A run counts only if most nodes have held it since before the pact, and an end needs most nodes to hear of it. | This looks right, but nodes that restart in turn must then hand on their votes. It needs a model, in which the heir is more than one process. |

**Test** `OpenBug.ANodeThatWasCutOffVouchesForAPactThatItsSiteHasEndedAndForgotten` is expected to fail. `Failover.ANodeThatWasCutOffAndPutBackTooVouchesForNoPact` is its control.
