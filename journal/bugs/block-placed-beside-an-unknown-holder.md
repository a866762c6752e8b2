# Repair put a third block in a rack, beside a holder that it did not know

**Found by** the simulator, in seed 916586 at 0772e31.

**Showed** An `rs(3,2)` extent had three copies in one rack, just after its log had moved. The same could have put two blocks on one machine.

**Cause** The heir's directory named a new node that its view did not have yet. Placement counted no room for a holder that it could not find.

**Fix** An extent is not rebuilt while a holder that is to stay is unknown. One that never appears is replaced after the usual delay.

**Test** `Margin.NoBlockIsPlacedBesideAHolderThatIsNotKnownYet`, which failed before.
