# A new primary that lost etcd was sent in a circle

**Found by** a model testing changes of role.

**Showed** Its etcd was emptied while it awaited a peer. The nodes asked for `recover`, which said only that no node holds any blocks.

**Cause** Such a cluster has identities but no logs, and `recover` reads the settings from the logs.

**Fix** `recover` says to empty the nodes' folders if none has data. It does not found the cluster again by itself, because it cannot tell this case from a cluster whose data is on nodes that the file lacks.

**Test** `test_a_founding_primary_that_loses_etcd_is_told_the_way_out`, which failed before.

**Wrong guesses** None.

**Cost** None.
