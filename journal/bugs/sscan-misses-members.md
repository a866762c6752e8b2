# `SSCAN` missed members that were never removed

**Found by** two models testing commands.

**Showed** A scan ended with no error, and lacked up to half of a set. Meanwhile the set had been stored again or renamed into place, or a promotion had dropped an `SREM`.

**Cause** The cursor counted places, which is right only while members move down. Those three events move them up.

**Fix** `SSCAN` goes by name, as `HSCAN` does. A cursor that the node does not know starts again, so it still never fails, and 0.4.0's cursors and these pass safely between the releases. A generation in the header would not have covered promotions.

**Test** `CollectionsTest.AScanOfASetMissesNothingIfItIsLaidOutAgainOrItsCursorIsLost`.

**Cost** A scan repeats members after its log has moved, and passes over removed members until they are compacted.
