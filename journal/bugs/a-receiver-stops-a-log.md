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

## Designs weighed for 0.5.0, none of them built

A false claim either invents a term, or lengthens the last real one. The primary's disks are the same as if it were true, so the receiver must show something that only the primary can have made.

| Design | Why it is not enough, or what it needs |
| --- | --- |
| Make each term's id a MAC. Receivers store terms already. | It stops invented terms, but not a longer last term. |
| A MAC of each batch's term and position, which the receiver keeps in memory and stores now and then. | A true claim goes unheeded if both sites restart, which weakens a promise. |
| The same MAC in the `Chunk`, which the sink and the landers store as it comes. | Sound. It must survive the merging of landed chunks, a takeover, a trim and a seed, and be checked by `Scales`. That changes takeover and trimming, so it needs the model first. |
| The same MAC as a new kind of effect, which puts a row and passes every filter. | Sound, and flushes and seeds carry it unaided. But each commit and heartbeat writes a row, and a receiver whose state is not open cannot testify. |
| The same MAC in each batch, which a receiver's sink commits in its directory before the entries. Receivers get no landers. | Sound, and no takeover, trim or seed changes. But each batch then costs a receiver two commits of its own, which is the cost that landing removed. |

The key need not be in the TLS folder. One that is made at finalizing and kept in the settings survives any loss of a log's end, so operators would have no new step. A log that has no key heeds claims as it does now.

A second look chose the MAC in the `Chunk`, as the only sound one that adds no commit and no row. It was not started, since shipping, the landers and the hedges were all being rewritten that day.
Heeding a receiver only after all of a log's holders have restarted would narrow the bug, but it needs a stored flag, and is a third patch.
The same proof would let a primary heed a later receiver. `OpenBugOfALaterPeer.OneThatOnlyReceivesStopsNoPrimaryThatWasPutBack` keeps that case.
