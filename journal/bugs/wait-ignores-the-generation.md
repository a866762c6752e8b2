# `WAIT` compared settings across a `recover` by version alone

**Found by** a model reading `AwaitPeerCatchUp`.

**Showed** In a simulation, a node was given settings from before a `recover`, with a higher version than the new ones. It believed another node that the peer had caught up, though it had not heard of a loss since.

**Cause** `recover` counts on from the last version that a log had bound, so it can give a version out again.

**Fix** The answer carries the generation, which is compared first.

**Test** `PeerCatchUp.IsNotBelievedByANodeThatHasYetToHearOfARecovery`, which failed before. It was not shown on real processes.

**Wrong guesses** None.

**Cost** None.
