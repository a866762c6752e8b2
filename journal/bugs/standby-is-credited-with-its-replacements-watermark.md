# An intact standby is told that it has lost its replacement's entries

**Found by** a model testing the mirror.

**Showed** DR lost power, and a new cluster of its name took its place. When the first started again with all its disks, it served nothing and asked
for `accept-loss`.

**Cause** A standby asks its source how far it had confirmed. The source looked that up by name, though a peer is one cluster id.

**Fix** A watermark is not held against a cluster other than the one that the name now stands for.

**Test** `LostEnd.IsNotHeldAgainstAnotherClusterOfThePeersName`.

**Wrong guesses** None.

**Cost** None.
