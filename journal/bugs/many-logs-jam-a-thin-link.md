# After one cut, many logs jammed a thin link

**Found by** two models, on a capped proxy and on real TCP.

**Showed** The lag kept growing after the link had healed.

**Cause** Each log had its own window, and late batches were sent up to three times. Under a peer's rate limit, a copy's wait for its turn also counted as the peer's silence.

**Fix** [One window and one budget of copies](../one-window.md) for each node and peer.

**Test** `TightLink` and `NarrowLink`, of which four cases failed before. `RateLimit.HoldingUpACopyIsNotTakenForThePeersSilence` fails without its part of the fix.
