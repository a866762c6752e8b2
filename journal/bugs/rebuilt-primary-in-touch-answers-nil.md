# A rebuilt primary answers nil though it is in touch

**Found by** a model testing seeds and identities.

**Showed** as a primary, installed again on empty disks, that stayed a primary beside a peer with its data.

**Cause** The peer remembered only the name of its last source.

**Fix** Clusters record the names of all of their history's primaries, and pass them on with the news of reigns.

**Test** `ReignNewsTest.ARebuiltPrimaryIsKnownByAPeerThatHasHadAnotherSourceSince`.

**Wrong guesses** None.

**Cost** A field in the settings, and the wire.
