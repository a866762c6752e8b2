# Taking an extra holder off an extent crowded a failure domain

**Found by** a model running the random simulator: seed 6916 on 02a9bb0.

**Showed** An `rs(2,1)` extent was left with two of its three copies in one rack. Until repair moved one, the loss of that rack would have lost data.

**Cause** A copy was given up, another was rebuilt in its rack, and the first came back. The fourth holder had been wiped. The narrower kept any k+m intact copies, wherever they were.
It would also delete a good copy, the only one in its rack, whose node was draining, briefly down or slow to answer.

**Fix** An extent is narrowed only to copies that bear the loss of a domain as well as all of its holders do. If a lost copy is needed for that, the one that crowds is moved first.

**Test** `CrowdedExtra` in `src/storage/repair/margin_test.cc`. Its three `DoesNotDisplace` cases and the seed failed before. The other cases show that repair still ends.

**Wrong guesses** None.

**Cost** Such an extent keeps its extra copy, and counts as bytes to rebuild, until a node in another domain can take the block.
