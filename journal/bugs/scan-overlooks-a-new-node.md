# `SCAN` without etcd overlooked a node that had just joined

**Found by** a model, by reading.

**Cause** While etcd is down, a node asks all others for which logs their maps may have named it. It asked only the members of its own view.

**Fix** The question carries a digest of those members. A node whose members differ names every log, as a silent one does.

**Test** `Scans.MissNoLogThatOnlyANewNodeShowsHereWhileEtcdIsDown`.

## If no earlier member has heard of the new node

**Cause** etcd stored a move, the node that asked for it never got the answer, and all members lost etcd. A new node that still had it gave out a map with the move. The members answered from their views, and so took etcd's silence for "not moved".

**Fix** Only two things name a new owner: its own claim, and a handoff, before which the heir is asked. So both the heir and the node that asks etcd note the proposal first, and keep it until their views have that epoch. While etcd is silent, `SCAN` counts an open proposal as a move. Its page is then read at the owner that the node knows, or fails.
The heir's note covers a former owner that is itself unknown. The former owner's covers an heir that has restarted since it was asked, and so has read that owner from etcd.
An heir that the plan chose after the first was asked used to get the log unasked. It is now asked too.

| Option | Why not |
| --- | --- |
| Return every log while etcd is silent. | It multiplies each scan in an outage by the number of nodes. |
| A new node gives no map until an earlier member knows of it. | That needs a stored mark to outlast a restart, and a rule for a site whose earlier members are all dead. |

**Tests** `ScansAfterAnUnheardMove.MissNoLogThatWasHandedOver` and `MissNoLogThatWasSeized` failed before the fix. Two more take one note away each.
They replace the test that was expected to fail. That one wrote a move into the new node's view which no node had proposed, as cannot happen. These make real moves, and demand the same.

**Not covered** The notes are in memory. A miss would need etcd to apply a dead process's request only after that node's next process has joined, as well as all of the above. For a handoff, the heir must have restarted too. This was found by reading, and has no test or model.
