# A briefly promoted filtered copy passes for a whole one

**Found by** a model checking clients' records against the promises.

**Showed** A filtered copy was promoted, deposed before its first entry, and rejoined. It then got every key, confirmed waits for keys that it never had, and was accepted as the heir of a switchover. After the same steps, a copy that had been seeded from a promoted filtered one forgot that it lacked keys, and a reseed from it destroyed them.

**Cause** The promotion's term lifts the filter. Only a takeover drops a term with no entries, and `rejoin` made none where no entry had to go. In the second case the sink added its old term again, which first dropped that term's widening.

**Fix** A log that stops taking writes with such a term is taken over anew, which gives it its filter back. And a term that goes on after an empty one keeps the widening with which it began.

**Test** `BriefPromotion.DoesNotMakeAFilteredCopyPassForAWholeOne`, `DirectoryState.ATermThatGoesOnAfterAnEmptyOneKeepsItsWidening`.

**Cost** One takeover of each such log.
