# A restore of etcd during a join made the node stop as superseded

**Found by** reading the join's code.

**Showed** A node stopped with "superseded", though no other process had its name. No data was lost.

**Cause** After it registers, a node reads the view again. It checked only that it had a record there. A restore in between brought back the record of its earlier process, which it took for a successor's.

**Fix** The node joins again if the record is no newer than the one that it replaced, or names the same earlier process.

**Test** `Relays.ANodeWhoseRegistrationIsUndoneDoesNotTakeItselfForSuperseded`, which failed before.

**Later** A record that the restored etcd had rewritten at a later revision [still passed for a successor's](node-takes-its-predecessor-for-a-successor.md).
