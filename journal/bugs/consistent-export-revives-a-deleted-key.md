# A consistent promotion's export revived a deleted key

**Found by** a model testing exports.

**Showed** `promote --consistent` exported a `SET`. The old primary had deleted that key, and then trimmed its log. After its `rejoin --reseed` into the same file, the unmarked `SET` was the only line about the key, beside a later certain row. A replay gave a state that never existed.

**Cause** A key that is as the new primary's again gets no row, and `DoubtOutdatedRows` doubts only rows.

**Fix** Where the writer has trimmed entries after the fork, its rows stand for them, so its `rejoin` marks the file's entries at those positions as not certain.

**Test** `test_an_export_tells_that_a_write_dropped_by_a_promotion_was_undone`, whose case with the trim failed before.

**Wrong guesses** [Marking all that the promotion exports](third-clusters-export-revives-a-deleted-key.md).

**Cost** An entry that the writer itself exported, and trimmed before a second run, is marked too.
