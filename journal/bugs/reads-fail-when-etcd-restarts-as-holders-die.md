# Reads failed if etcd restarted as holders died

**Found by** a model that listed the documents' caveats.

**Showed** In the simulator, two of nine nodes died on `3x`, or four of thirty on `rs(10,4)`, and etcd's members restarted. The owner answered no reads until it had a new extent.

**Cause** A restarted etcd may have been restored, so [its word counts](../restored-etcd.md#etcds-word-for-an-owner) only if the unheard nodes are too few for an heir's stripe. The owner asked only its holders, and a large site has enough others.

**Fix** It then asks all other nodes for their copies of the log. One that has none of a later epoch counts as heard. That comes after etcd's answer, when a forgotten heir can no longer move its directory.
With k+m nodes silent, waiting is the only safe course: they may hold an heir's write, and all that answers would look the same.

**Test** `EtcdThatRestartsInALargeSite.VouchesWithinTheTolerance`, which failed before. `vouching.pml` already asks every node.

**Cost** One listing on each node for each such log, until a proof succeeds.
