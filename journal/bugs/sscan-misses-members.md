# `SSCAN` missed members that were never removed

**Found by** two models testing commands.

**Showed** A scan ended with no error, and lacked up to half of a set. Meanwhile the set had been stored again or renamed into place, or a promotion had dropped an `SREM`.

**Cause** The cursor counted places, which is right only while members move down. Those three events move them up.

**Fix** `SSCAN` goes by name, as `HSCAN` does. A cursor that the node does not know starts again, so 0.4.0's cursors and these pass safely between the releases. A generation in the header would not have covered promotions.

**Test** `CollectionsTest.AScanOfASetMissesNothingIfItIsLaidOutAgainOrItsCursorIsLost`.

**Cost** A scan repeats members after its log has moved, and passes over removed members until they are compacted.

**What the fix broke** A scan whose pages went to both sites in turn started again for ever, as a model showed. It now starts again once, and then gets an error. That is open, since 0.4.0's cursor worked on any node: `OpenBugOfSets.AScanThatChangesNodesTwiceGetsAnError` is an expected failure. A cursor of 46 bits cannot hold a name, and a set has no rows in the order of a hash.
