# A receiver could stop its source's log (partly open)

**Found by** a model that read the code. The simulator then showed it, with a peer whose answers were altered.

**Showed** A peer that was trusted only to receive claimed 1,000 more of the primary's entries than there were. The primary stopped its running log, as one that has lost data.

**Cause** Every peer is a witness of lost entries, and nothing can check its word.

**Rejected** Ignoring receivers. One may be the only witness of a true loss, and the primary would then serve a short log.

**Fix** A peer takes an entry only at the end of its copy. So once it has confirmed an entry that the log's present owner wrote, it holds none that the log has lost. That owner ignores a receiver's claims from then on.

**What remains** A receiver can still make the claim after the log's next takeover, before it confirms anything. After a restart, the primary's disks are the same whether the claim is false, or true and they forgot.
Only a signature on each batch, which the peer stores, could tell those apart. That needs new formats and a key that outlasts the disks, and was not built.

**Test** `Receiver.ThatClaimsLostEntriesStopsNoLogThatItHadConfirmed`, which failed before, and `OpenBug.AReceiverThatClaimsLostEntriesKeepsALogClosedAfterARestart`.

**Cost** If a primary's running processes are put back, with their memory, a receiver no longer stops them.
