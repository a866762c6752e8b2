# An idle 3x log hides its position and entries once its owner dies (open)

**Found by** a model testing the fix for [a torn heartbeat](torn-heartbeat-is-confirmed-and-shipped.md), which caused it.

**Showed** In an idle `3x` site of three nodes, primary or standby, the log's owner was killed. `HARBOR.POSITION`, `HARBOR.WAIT` and every page of `HARBOR.LOG` got `CLUSTERDOWN` until a third node started, though DR held every entry. Keys were read, and no answer was wrong.

**Cause** No mark is made for a heartbeat, so an heir below full width cannot tell that the last one reached every disk. It then confirms no end of the log, and each of those commands asks for the end first.

**Fix** On a primary, a peer's watermark now shows that the heartbeat was committed. The bug remains on a standby, and on a primary whose peers lack the heartbeat or are out of reach. There a page could stop before the unsure entry, and be refused only if it starts there or later.

**Test** `ReadsOnly.ALastHeartbeatThatAPeerHoldsIsConfirmed`, whose requests were refused before. For the rest, `OpenBug.AnIdleLogOfThreeNodesHidesItsPositionAndEntriesOnceItsOwnerDies`.

**Wrong guesses** That the last sure entry could stand for the log's end. The dead owner may have confirmed the heartbeat, so the position would go back, and a page before the end would be empty. This was not run.

**Cost** None known.
