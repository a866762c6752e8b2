# Orphaned copies outlasted many sweeps under frequent handoffs

**Found by** a model running the simulator: seeds 105981 and 119374, on ad6a3b2.

**Showed** An orphaned copy of a landing stream, or of a table, was still there two minutes after all was healed. Both seeds have about 30 nodes, and so low a threshold for slow disks that logs move every 10 to 40 s.

**Cause** The sweep lists one node every 2 s, and each owner began at a random one. So short-lived owners drew nodes by chance, and the last orphan had no bound on its life. It only wasted space.

**Fix** A new owner begins at the node whose turn it is by the cluster's steady time, and makes up the three turns before. Owners that follow each other within a few seconds then make one round.

**Test** `Orphans.AreSweptThoughNoOwnerLastsForAWholeSweep`: 30 nodes, with a new owner every 10 s, must be clean after 7 owners. It took 25 before. The two seeds pass with the fix on ad6a3b2, but that proves little, since they then take another course.

**Wrong guesses** That there was no bug: the test first allowed 100 owners, and passed.

Three tests had passed by the luck of the sweep's start. Two needed it to miss a certain node. The third showed that the balancer took its sample only from the disks that it knew of, and so moved copies needlessly in 3 of 30 seeds; it now samples all nodes.

**Cost** Three more listings at each takeover. An owner that lasts under 2 s still looks only at the log's holders.
