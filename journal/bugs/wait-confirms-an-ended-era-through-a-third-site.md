# With two standbys, a wait confirmed writes of an era that had ended

**Found by** a model that tested 0.4.0.

**Showed** One of two standbys was cut off and promoted. On the old primary, five of five calls of `HARBOR.WAIT key ms ERA era` answered 1, and `rejoin` dropped their writes.

**Cause** The wait compared the era only with what its own cluster knew, and was content with any one peer.

**Fix** A wait with an era and no peer's name asks `Keepers`, as a confirmed reply does. A wait that names a peer speaks only of that peer, as before.

**Test** `WaitTest.AWaitWithAnEraNeedsEveryPeerThatIsAwaited`, and `ANY_PEER` in `awaiting.pml`.

**Cost** Such a wait takes as long as the slowest peer, and answers 0 while one is down and not paused.
