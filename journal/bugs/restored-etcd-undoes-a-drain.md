# A restored etcd overwrote the nodes' rosters

**Found by** a model testing the first fix for a restored etcd.

**Showed** `recover --force` left a drained node and an evicted one serving.

**Cause** Rosters were ranked by etcd's revision, which a restored etcd soon passes.

**Fix** A member counts its changes of duty, and the higher count wins. An evicted node that the restored etcd has let back in is drained, since it
may hold the only copies of new data.

**Test** `Witnesses.RecoverKeepsTheDutiesThatARestoredEtcdLacks`.

**Wrong guesses** None.

**Cost** A member's record gains a field.
