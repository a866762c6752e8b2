# `rejoin` accepts a copy of a filtered copy

**Found by** a model testing changes of role.

**Showed** as `rejoin --reseed` emptying the only full copy, in favour of a cluster that a promoted, filtered copy had seeded.

**Cause** Cause 3: a seed did not carry its source's record of having been filtered.

**Fix** It does now, and the sink stores it.

**Test** `FilteredSeed.ACopyOfItKnowsWhatItLacksAfterItsPromotion`.

**Wrong guesses** None.

**Cost** A field in a directory's edits, and the wire. A copy that an earlier release seeded still lacks the record.
