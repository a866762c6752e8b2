# Peers that answered missed a lost end

**Found by** models testing the operator's upkeep, and losses past the tolerance.

**Showed** A site was put back from a backup. Confirmed keys read nil, although a peer that held them was up and answered.

**Cause** Cause 14: a peer answered only for the asker's last term, and a source only from a watermark in memory. A standby never asked its own peers,
and a deposed cluster asked nobody.

**Fix** A peer answers with its terms, whose tags say which entries it has from the asker. A source notes in its directory how far it has trimmed on
each peer's word. An open log asks again while a peer reports a fork, or nothing arrives, and stops if entries of its own are missing.

**Test** `LostEnd.*`.

**Wrong guesses** The source's trim point alone accuses a peer that was removed and added again. What a cluster dropped on purpose must not count
either: hence the comparison of reigns, and the end that `accept-loss` now records.

Seeds showed that tags prove only a term's first entry: where two relays feed one cluster, either may ship the rest. So the rest counts against a relay
only while its source is silent, and if the peer knows of no other source.

**Cost** A primary that has lost confirmed entries stops when its peer returns, until `accept-loss`. A standby that hears nothing asks every 5 s. The
directory gains two fields, and `mirror.recall` changes.
