# A receiver's drill stopped the primary by way of its witness

**Found by** a model that tested the fence, before any release had it.

**Showed** the heir was trusted only to receive, and then promoted. It took the grant, and the primary never got a lease again. And after such a drill and a `rejoin`, giving the trust back deposed the primary.

**Cause** The right of the heir was checked only when a pact was made. The witness kept the latest reign for good, though a receiver renounces its own.

**Fix** The primary ends a pact whose heir only receives. The witness forgets a reign that no site has told it of for 2.5 s. That alone let it grant a pact from before a third site's promotion, so such news also disarms the pact.

**Test** `Fence.TheDrillOfAnHeirThatOnlyReceivesNeverStopsThePrimary`.
