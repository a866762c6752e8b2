# A new primary awaited a peer that was removed

**Found by** a model testing the fixes.

**Showed** After `peer remove`, `status` advised starting the peer, which did not help.

**Cause** The name stayed among the awaited, but only peers are asked.

**Fix** The removal is refused, with the remedies.

**Test** `RebuiltPrimary.KeepsThePeerThatItAwaits`.
