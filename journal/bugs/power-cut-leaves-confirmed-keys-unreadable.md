# After a power cut with four nodes off, an rs(10,4) standby could not read some confirmed keys

**Found by** a model testing power cuts after the fix of [an entry that was shown and later lost](entry-shown-below-full-width-vanishes.md).

**Showed** One of 14 nodes stalled just before a power cut, so the last landing stripe reached 13. Four others stayed off. Each key that the stripe changed gave `CLUSTERDOWN the last change is on too few disks to be shown`, though an earlier value had been confirmed. So did a scan. `status` said that the log was served. Release 0.2.0 answers these reads.

**Cause** A landing stripe of that cluster is RS(6,8). It decodes from the nine blocks in sight, but needs ten to bear four more losses. Landing streams have no trailers, so `JudgeLast` cannot tell whether it was confirmed, and the standby withholds its keys.

**Fix** With four nodes off, ten holders are up. Once the end is recorded in etcd, the lander encodes the stripe again and gives each of them the block that it lacks (`blocks.complete`). With ten synced, the stripe bears four more losses and is shown. A holder writes only from the first byte that differs, so a second power cut tears nothing that it had.

If fewer than ten answer, the lander tries again whenever the members change, and tells the logs' owners once it succeeds. Before, keys stayed withheld until 14 nodes were up, even if the stripe was whole and its holders had merely started late.

**Test** `TornLanding` in `tests/simulated/durability/torn_landing_test.cc` failed before for 6, 7 and 9 blocks, and for a tenth holder that is late. It also loses etcd and four disks after the read. `ReadsOnly.ATornLandingStripeHidesNoKeyWhileFourNodesAreOff` is the former expected failure. The script of real processes failed before, and passed three times after.

**Wrong guesses** That a holder which lacks the stripe proves that it had no receipt. A disk that went back looks the same, and the standby would then show an old value of a confirmed key. A new extent on the ten nodes would not do either, since no directory could name it for `recover`.

**Cost** A new call between nodes, and a round of syncs in such a takeover. No stored format changes. Keys are still withheld while fewer than ten of the stream's holders are up, which is past the promise.
