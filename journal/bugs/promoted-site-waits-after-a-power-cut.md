# After a power cut, a promoted `rs(10,4)` site could wait for nodes that stayed off

**Found by** a model that listed the documents' caveats.

**Showed** With four holders off and 6 to 9 blocks of a torn stripe in reach, the log waited until they were started or evicted.

**Cause** Only a standby wrote [trailers](../torn-stripes.md), since a primary's clients wait for them.

**Fix** Every erasure-coded log and directory has trailers.

**Test** `TornStripe.StallsNoRecoveryWithoutFourHolders`. It replaces a test that demanded the wait for 6 to 9 blocks.

**Wrong guesses** None.

**Cost** A commit on an erasure-coded primary takes two rounds of syncs. `3x` is unchanged.
