# A restore of etcd went unnoticed in a drain, or if only a node marked down knew

**Found by** a model reading the fix for [etcd restored under running nodes](etcd-restored-under-running-nodes-goes-unnoticed.md), and then shown in the simulator.

**Showed** A drain never ended, or said that it was cancelled, and `--cancel` wrote to the old etcd. If the one node that knew better was marked down, changes were not refused and plain `recover` found nothing.

**Cause** A drain asked only at its start. A node marked down was believed only if no other answered, and itself missed a restore whose revisions had caught up.

**Fix** Nodes [mark such an etcd](bystander-of-a-restore-is-not-heard.md), and commands look up what every node remembers. A drain heeds the mark while it waits. It and an eviction ask again before their verdict.

**Test** `EtcdRestoredInADrain.*` and `EtcdRestoredLive.IsToldOfByADownNode*`, which failed before.

**Wrong guesses** None.

**Cost** A silent node that is marked down delays each such check by 100 ms.
