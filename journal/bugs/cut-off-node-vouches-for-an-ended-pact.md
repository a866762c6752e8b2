# A node that was cut off vouched for a pact that its site had ended and forgotten

**Found by** a model that [tested](../testing-the-fence-again.md) the fix of [an earlier bug](heir-forgets-that-it-ended-a-pact.md), by reading it.

**Showed** One node of the heir was cut off. So was the witness, and the other nodes released the primary from its pact. Those nodes and etcd were put back to a snapshot, with no `recover`. The absent node then returned.
On real processes, `promote` needed no flag and said "The old primary is fenced", and both sites answered a `SET` with `OK`. There the node was paused, and had lost its connection to etcd. In the simulator the heir caught up, and promoted itself.
By reasoning, replies that the primary gave alone after that end were lost too.

**Cause** The invariant was too weak. A node that has run since before the pact need not have heard of its end, so it saw no settings go back, and kept the run. The end is stored in etcd, and nothing asked whether etcd could have lost it.

**Invariant** An heir uses a pact only if some node of it has run at every moment since before that pact was made, and its etcd has not been put back since then.

**Fix** To put etcd back, most of its members must restart, and [owners already go by that](../restored-etcd.md#etcds-word-for-an-owner). Each remembered run now carries the runs of etcd's members, and counts only if most members say that they are still in those.
That is a fact about etcd and not about the node, so it can be passed on, and it does not matter how long its holder was away. Each check that passes notes the members' present runs, so they may restart one by one. Nothing new is stored.

| Option | Why not |
| --- | --- |
| A node forgets its runs once it has been without etcd for some seconds. | An operator ends a pact at once, so safety would rest on a restore taking longer than a timer. |
| A node forgets them when it is marked down. | It can be back before the restored etcd has marked it. |
| A node forgets them when it sees etcd's revision go back. | A restored etcd soon passes the revision that an absent node last saw. |
| A run counts only if most nodes have held it since before the pact, and an end needs most nodes to hear of it. | It would spare the cost below. But nodes that restart in turn must hand on their votes, which is a new mechanism. |

**Cost** If most of the heir's etcd members restart between two checks, `promote` needs `--unfenced` until the next pact, which the primary makes by itself. An etcd of one member pays that at each restart. So a disaster that also restarts most of DR's etcd now needs an operator.
The node in charge checks each second while it reaches the witness, with two small calls to each member. The other nodes make no new call.

**Left** A snapshot of the memory of etcd's machines keeps their runs, so the guarantee is still for snapshots of disks. [A tester](../testing-the-last-fixes.md) found a crash when the number of etcd's members changes, and that a member which is down counts as restarted.

**Tests** `Failover.ANodeThatWasCutOffAndRanOnVouchesForNoPactEither` was the expected failure. `…AnHeirWhoseEtcdRestartsMemberByMemberKeepsItsPact` and `…AtOnceGetsANewPact` guard the cost.
With `FORGETS`, `witness.pml` now has a node that was away. `TRUSTS_AWAY` is the old rule, and it and `NOTES_UNCHECKED` break `one_writer`.
The new rule holds with two pacts and no restart of the witness, in 28,935,231 states. CI runs it with one pact.

| On real processes, once each, on an overloaded machine | Result |
| --- | --- |
| The run that showed the bug | `promote` is refused without `--unfenced`. |
| DR's 18 nodes restart in turn. Then four of them die with the primary. | DR promotes itself in 7.4 s. |
| Four DR nodes die, and all of DR's etcd restarts. The primary dies later. | It is ready again after 21 s, and promotes itself in 7.8 s. |
