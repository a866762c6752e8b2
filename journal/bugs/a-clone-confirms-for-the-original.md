# A clone of a standby confirms what the original lacks

**Found by** a model reading the limits that the journal listed.

**Showed** A copy of a standby's disks and etcd is started on other machines. Once the original is out of reach, the primary ships to the copy, and confirms with it.

**Cause** A primary [follows its peer to new addresses](peer-replaced-during-a-cut-is-not-found.md) if the same cluster id answers there.

**Fix** The primary records a few of its peer's nodes. It follows only a peer whose nodes were replaced. The same nodes at other addresses get nothing until an operator gives those with `peer set --address` or `peer add`.

**Test** `test_a_standbys_nodes_at_other_addresses_get_nothing_until_they_are_named`.

**What remains** A clone that answers at the original's own addresses. If it has all that was confirmed, the primary sees a restart. If it has less, the primary sees disks that were put back, and must ship the rest again. `StatedLimit.ACloneOfAStandbyConfirmsWhatTheOriginalLacks` shows this. No nodes are recorded before `upgrade finalize`, which `test_they_get_nothing_before_finalizing_either` shows.

**Cost** A field in the settings. A site whose nodes all move at once needs that command.

**Attacked** A model found that the first fix seldom worked for a large standby. Its nodes were recorded only if the six addresses that it told of overlapped the eight in the peer's entry, and any overlap also passed for proof.
Now the primary records the nodes that answer at the entry's addresses. Before it follows to others, it asks there whether any of those nodes is alive. That costs one more small call to each address every 2 s.
