# After a power cut, a 3x log waited for holders that stayed off (open below six nodes)

**Found by** a model that listed the documents' caveats.

**Showed** A five-node primary came back with two nodes off, and its log did not open. A site of any size did that if one of them was a holder.

**Cause** A commit needed three holders, of which two may forget it unawares. So those that were back could not tell what an absent one had committed.

**Fix** An open `3x` log or directory extent has up to six holders, and commits on all but one. It is sealed with three. The takeover's rule is the same, with s = 1: four that lack a stripe drop it. The quorum follows from the number of holders, so extents of earlier releases, which have at most four, mean what they did.

| Fit nodes | A commit needs | May stay off |
| ---: | ---: | ---: |
| 3 or 4 | 3 | 0 |
| 5 | 4 | 1 |
| 6 or more | 5 | 2 |

**What is left** Four nodes with one off, and five with two. A takeover can do without o holders only if each commit was on [o+3](../torn-stripes.md#can-3x-be-helped), which there means on every node. Any one late node would then hold up every log. A dead one would stop all writes until etcd had recorded narrower extents, and for as long as etcd was down. That gives up two promises, in a far more common fault, so it was judged worse. `Hiccup.*` holds four nodes to the first, and `PowerCutOfCopies.CostsNoWriteAWaitForADeadHolderOrForEtcd` five to both. Larger sites still wait if their nodes [stop one by one](3x-log-waits-after-an-uneven-power-cut.md), or are in [uneven domains](3x-log-waits-in-uneven-domains.md).

**Test** `PowerCutOfCopies.*`, of which the first two failed before on 5, 6 and 9 nodes. `takeover.pml` with `K=1 M=2 W=2 S=1 RECOVERERS=1` has no failure in 10,700,810 states, nor with `W=1` in 3,192,525. With `ONE_MORE_OFF` it is stuck. `DamagedHoldersOfSix.*` damages two of the five that committed a write, and fails if three that lack it may drop it. The simulator now counts a stripe as stored only on its quorum, and a third of its `3x` sites have six to eight nodes. `test_a_3x_primary_opens_after_a_power_cut_with_two_nodes_off`, on five nodes, is still expected to fail.

**Wrong guesses** That no rule could avoid the wait. And that five holders would do, with none to spare.

**Cost** From six nodes on, a commit syncs five blocks instead of three, and a read's proof asks six holders instead of four. Sealed data is as before. Two nodes that fail at once are more often both holders of one log, whose writes then wait for a new extent, and for etcd if they also held its directory.
