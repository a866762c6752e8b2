# An emptied standby node vouched for a rebuilt primary

**Found by** a model testing changes of role.

**Showed** The standby had lost its etcd and one disk, and that node started first. A primary that was rebuilt on empty disks took its word, and answered nil for a confirmed key that the other nodes held.

**Cause** A peer that had never opened a log counted as holding nothing, though it had not heard from enough of its nodes to know.

**Fix** Only the owner of an open log vouches. A cluster creates logs only once most of its nodes have joined. In the Spin model the old rule is the weakened rule `SILENCE`.

**Test** `RebuiltPrimary.DoesNotTakeAnEmptiedNodesWordForItsCluster`, which failed before.

**Wrong guesses** None.

**Cost** A new primary waits until each peer has opened log 0. Two new primaries that name each other wait until one is forced.
