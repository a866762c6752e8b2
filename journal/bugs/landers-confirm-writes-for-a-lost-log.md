# Landers confirm writes for a lost log, or beyond a lost stream

**Found by** a model testing losses past the tolerance, and by another testing the mirror.

**Showed** as waits answering 1 for new writes while the standby's log waited for `accept-loss`, and, after a landing stream's loss was accepted, for good. Those writes were then dropped.

**Cause** Cause 4: landers confirm without asking the log's owner, and nothing closed a grant when entries before the new ones were lost.

**Fix** The holder of a lost log or stream has the landers void every grant that rests on it, and a stream that has accepted a loss voids them itself. A void grant never opens again. The log's owner refuses batches and probes until it has revoked it, and the source withdraws its watermark. For losses that nobody has recognised yet, a source stops once the sink has for 10 s been away, or lacked what landers confirmed earlier.

**Test** `Confirmation.NoneComesForALogThatHasLostItsEnd`, `Confirmation.NoneComesBeyondWhatALandingStreamHasLost`, `Confirmation.LandersAloneAreNotBelievedForLong`, `Confirmation.AGapThatNobodyReportsIsFoundAndFilled`. The Spin model has no losses, and to it a void grant is only one that is not opened.

**Wrong guesses** Closing the grant is not enough, since a live owner opens it again. Revoking before the stream serves would deadlock, since a revocation reads that stream.

**Cost** Nothing is shipped for a log while one of its streams is lost, or once it has had no owner for 10 s. Writes that are confirmed between a loss and its discovery are still lost with it. The wire.
