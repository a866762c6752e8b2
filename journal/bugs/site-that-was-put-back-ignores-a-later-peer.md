# A site that was put back ignored a peer that was added later

**Found by** a model that [reviewed the arguments that no fix exists](../proofs-0.4.1.md).

**Showed** A primary's etcd and disks went back to before it had its standby. It served the old state for good, though that standby ran and held the later writes.

**Cause** A log asks only the peers that its settings name.

**Fix** An idle standby asks its source how far it has come, every 5 s. If the source lacks some of its entries, it now offers its own history. A primary weighs that as it does a peer's answer, and stops the log if it has lost entries.
A peer that was removed holds a prefix of the log, terms of another reign, or entries that an operator gave up. None of those counts.

A model that attacked this stopped a healthy primary. That had accepted a loss, and one of the two logs had forgotten all their common terms, so the fork seemed later than the loss.
A log that has ever accepted a loss now heeds such an offer only if it shares a term with the sender.

**Options** A field in `mirror.recall` would have spared a message. But a cluster that only receives may send that, and could then stop the primary even after its removal. It may not send `mirror.evidence`.

**Left** The primary cannot wait for a peer that it does not know. It serves the old state until the standby calls, which takes up to about 6 s. A standby that only receives, runs 0.4.0, or is no longer trusted since the certificates went back too, is not heard.

**Test** `LaterPeer.StopsAPrimaryThatWasPutBack`, which failed before, `LaterPeer.StopsNoPrimaryThatAcceptedTheLossThoughTheForkIsForgotten`, which failed with the first version, and `LaterPeer.StopsNoPrimaryThatHasRemovedIt`. On real processes, `test_a_primary_that_is_put_back_is_stopped_by_a_peer_that_was_added_later` failed before too.

**Cost** One more call every 5 s for each log of a standby that is ahead of its source, or has forked from it.
