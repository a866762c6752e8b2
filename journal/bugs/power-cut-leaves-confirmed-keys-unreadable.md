# After a power cut with four nodes off, an rs(10,4) standby cannot read some confirmed keys (open)

**Found by** a model testing power cuts after the fix of [an entry that was shown and later lost](entry-shown-below-full-width-vanishes.md).

**Showed** One of 14 nodes stalled just before a power cut, so the last landing stripe reached 13. Four others stayed off. Each key that the stripe changed gave `CLUSTERDOWN the last change is on too few disks to be shown`, though an earlier value had been confirmed. So did a scan. `status` said that the log was served. Release 0.2.0 answers these reads.

**Cause** A landing stripe of that cluster is RS(6,8). It decodes from the nine blocks in sight, but needs ten to bear four more losses. Landing streams have no trailers, so `JudgeLast` cannot tell whether it was confirmed, and the standby withholds its keys.

**Fix** None yet: start more nodes. Nothing is lost. A fix could store the stripe again on the nodes that are up, or take a holder that lacks it as proof that no receipt was given. Neither has been tried.

The earlier fix stays, because its bug was worse: a wrong answer, where this is an error that ends when a node starts. The promise stands, and this breaks it.

**Test** `OpenBug.ATornLandingStripeHidesConfirmedKeysWhileFourNodesAreOff` in `testing/simulate/reads_only_test.cc`, which is expected to fail.

**Wrong guesses** None.

**Cost** Those reads fail while the four nodes are off.
