# A cluster that only receives can depose or fill its source

**Found by** a model listing the manual's caveats.

**Showed** `promote --force` on a filtered copy stopped the primary, which could not even rejoin it. Any trusted cluster could also ship to a standby.

**Cause** There was one kind of trust for all peers.

**Fix** A peer's authority either may lead or only receives. A receiver's certificates may only ask questions, and what its replies say of promotions or of the primary is ignored. A peer that is added with a filter only receives, and `certs trust` can name either right. The right is a line in the authority's file, so it outlives etcd and the disks, and 0.4.0 still reads the file.

A whole copy may lead by default. Adding it is how a standby is named, and an old primary must yield to its standby.

**Wrong guesses** A model testing the fix found three gaps. The second is open.

- `rejoin`, and `peer add` without `--prefix`, connected a filtered copy with the right to lead. Both now judge by the copy's own filter.
- A promoted receiver could not rejoin, since its reign was the later one. We had the primary hand over to itself, to a still later reign. Another model showed that this lets a replaced primary depose the real one, and loses confirmed writes, so it was undone. The receiver should forget its own reign instead. `test_a_promoted_filtered_peer_can_rejoin` is an expected failure.
- `promote` did not ask a receiver, even if that had become the primary by way of another cluster.

**Rejected** A list of sources in the settings would rest on names, which a caller only states, and a rebuilt cluster would have none. Signed promotions would not stop a relay that may lead, since that can promote itself.

**Test** `Receiver.ThatIsPromotedChangesNoOtherCluster`, `test_receivers.py`.

**Cost** A promoted filtered copy and its old primary both take writes, unless that copy was named with `--may-lead`. A receiver cannot announce new addresses. A filtered peer from before 0.4.1 may lead until `peer add` is run for it again.
