# A cutover succeeded into a former primary, and into an emptied cluster

**Found by** a model that tested 0.4.0.

**Showed** While an import followed, a promotion dropped 40 copied keys, or the cluster was made anew. The cutover closed the source and exited with 0.

**Cause** The target's role was checked only at the start, its id never, and standbys answer for digests. A key that was once compared was trusted for good.

**Fix** Every call checks the cluster's id. Every round, including the one after the source is closed, has each log show that it takes writes, has the same era and counts of demotions and losses, and still has the entry that last ended it.

**Test** `test_no_cutover_goes_into_a_cluster_that_was_made_anew`, `test_no_cutover_goes_into_a_former_primary`.

**Cost** One call to each log in each round.
