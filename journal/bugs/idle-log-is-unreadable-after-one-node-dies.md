# An idle 3x log hid its position and entries once its owner died

**Found by** a model testing the fix for [a torn heartbeat](torn-heartbeat-is-confirmed-and-shipped.md), which caused it.

**Showed** In an idle `3x` site of three nodes, primary or standby, the log's owner was killed. `HARBOR.POSITION`, `HARBOR.WAIT` and every page of `HARBOR.LOG` got `CLUSTERDOWN` until a third node started. Keys were read, and no answer was wrong.

**Cause** No mark is made for a heartbeat, so an heir below full width could not tell that the last one had reached every disk.

**Fix** After a commit, the writer of a `3x` log or landing stream tells the holders. They keep that in memory, and tell an heir that fences them. That is enough: if all have restarted, the takeover waits in any case.
On a primary, a peer's watermark shows the same. A stripe is still withheld if its owner died during the commit, or up to 50 ms after it in a busy log. It then looks just like a torn one.

**Test** `ReadsOnly.AnIdleLogShowsItsPositionAndEntriesOnceItsOwnerDies`, `ReadsOnly.AnIdleStandbyShowsItsPositionAndEntriesWhicheverNodeDies` and `ReadsOnly.AWriteIsReadThoughItsOwnerDiedBeforeAnyMark`; all failed before.
`takeover.pml` with `READS_ONLY` holds, and fails with `TELL_EARLY`. `Clock.APrimaryBelowFullWidthShowsNoExpiredKey` expected an error for an acknowledged key with no mark, and now demands its value.

**Wrong guesses** That the last sure entry could stand for the log's end. The dead owner may have confirmed the heartbeat, so the position would go back.

**Cost** One small message to each holder for each commit, at most 20 a second for each log on average. It uses no disk.
