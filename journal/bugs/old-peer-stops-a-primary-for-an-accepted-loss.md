# An old peer stops a primary again for a loss that it accepted (open)

**Found by** a model that attacked [the offer of a later peer](site-that-was-put-back-ignores-a-later-peer.md). The code before that offer has it too.

**Showed** A log had changed owner over 256 times, and its standby had forgotten the first terms. The primary lost all that they had in common, and the operator accepted that. It stopped again once it had written more. No further data was lost.

**Cause** With no term in common, only the latest possible fork is known. That is after the accepted loss, so the peer's entries do not count as given up.

**Not built** The log could ignore such a peer, as it now does one that its settings do not name. But a peer that has rejoined since the loss looks the same to a primary that is then put back, which would serve its past.

**Test** `OpenBug.AnOldPeerStopsAPrimaryAgainForALossThatItAccepted`.

**Cost** The log stops until the operator removes that peer, and accepts the loss once more.
