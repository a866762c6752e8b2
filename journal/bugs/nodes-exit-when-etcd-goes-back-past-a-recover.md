# Every node exited when etcd went back to before a `recover`

**Found by** a model that checked a record of clients' requests.

**Showed** etcd was lost and rebuilt, and later its disk was put back to a snapshot from before that. Every node that had restarted since the snapshot exited as superseded, and `recover --force` failed until they were started again. No data was lost.

**Cause** A rebuilt etcd counts revisions from the start. So the snapshot's record of a node's earlier process had the higher revision, and passed for a successor's.

**Fix** The node reads etcd's generation together with that record. If it is earlier than the node's own, the record is no successor's. The node then waits to join again, as it does for any etcd that is older than its data.

**Test** `EtcdRestoredLive.ToBeforeARecoverStopsNoNode`, which failed before. The tester's script passes.

**Cost** A node whose successor has another address asks etcd once before it exits.
