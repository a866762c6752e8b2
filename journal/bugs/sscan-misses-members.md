# `SSCAN` missed members that were never removed

**Found by** two models testing commands.

**Showed** A scan ended with no error, and lacked up to half of a set. Meanwhile the set had been stored again or renamed into place, or a promotion had dropped an `SREM`.

**Cause** The cursor counted places, which is right only while members move down. Those three events move them up.

**Fix** `SSCAN` goes by name, as `HSCAN` does. A cursor that the node does not know starts again, so 0.4.0's cursors and these pass safely between the releases. A generation in the header would not have covered promotions.

**Test** `CollectionsTest.AScanOfASetMissesNothingIfItIsLaidOutAgainOrItsCursorIsLost`.

**Cost** A scan repeats members after its log has moved, and passes over removed members until they are compacted.

**What the fix broke** A scan whose pages went to both sites in turn started again for ever, as a model showed. It then started again only once, and got an error the second time, though 0.4.0's cursor had worked on any node.

A cursor of 14 digits cannot hold a name. It now holds 20 bits of the next member's place and 24 bits of a hash of its name, so any node finds the name in sets of up to 64 million members: `SetScanTest.ItGoesOnThoughEveryPageIsFromAnotherNode`.
If the node has changed and another member has taken that place, the hash passes wrongly once in 16 million times, for each million members.

**The second loss, fixed in 0.5.0** A scan that twice changed node just when its next member was removed or moved got an error. It now starts again every time: `SetScanTest.ItMissesNothingThoughItKeepsLosingBothItsNodeAndItsNextMember`.
That ends unless the loss keeps recurring. In a set that is too large for anchors it would recur at each change of node, so that case still gets the error.
