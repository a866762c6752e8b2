# Orphaned copies were thought to outlast frequent handoffs (they do not)

**Found by** a model reading the limits that the journal listed.

**Showed** Nothing. With an orphan on each of 30 nodes and a new owner every 10 s, all were gone after 16 owners.

**Cause** Each owner's sweep begins at a random node, so none is passed over for good. An owner that lasts under 2 s looks only at the log's holders.

**Fix** None was needed.

**Test** `Orphans.AreSweptThoughNoOwnerLastsForAWholeSweep`, which passed at once.

**Wrong guesses** The first test made its orphans by losing deletions. Two owners swept those, so it showed little of the slow sweep.

**Cost** None.
