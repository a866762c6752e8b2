# A stray cluster's level stopped nodes that had data

**Found by** a model that traced seed 4322 at 31ec4f46, before any release had levels.

**Showed** In a site with two releases, etcd and some disks were lost. An empty node of the later release founded a new cluster there, at the higher level. In that seed only empty nodes exited, as they should.

**Cause** A running node exits when its view has a level above its ceiling. It did not check whose settings those were, and a watch can show another cluster's. So a node that `recover` needs could have exited too.

**Fix** Only its own cluster's level stops a running node.

**Test** `Levels.AClusterThatAnEmptyNodeFoundsInALostEtcdStopsNoOldNode`, which failed before.
