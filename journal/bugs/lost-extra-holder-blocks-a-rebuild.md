# A lost extra holder kept a stripe from being rebuilt

**Found by** a model teaching the random simulator to draw shared failure domains.

**Showed** Stripes stayed a block short for good, though the nodes could hold them whole. A `3x` owner logged "a stripe needs 4 live nodes".

**Cause** A sealed extent that still has extra holders does without as many lost copies. But the rebuilder counted those against their domains,
and would not use their nodes. With holders in racks a, a, b and b, one of each evicted, and a free node in a, it found no room.

**Fix** A copy that is given up takes no room. If its own node is chosen, that copy is rebuilt, and the one that was due is given up instead.

**Test** `Margin.AnExtraHolderThatIsGoneTakesNoRoomInItsDomain` and `Margin.AnExtraHolderIsRefilledIfOnlyItsDomainHasRoom`.

**Wrong guesses** None.

**Cost** None.
