# A consistent promotion's export revives a deleted key (open)

**Found by** a model testing exports.

**Showed** `promote --consistent` exported a `SET`. The old primary had deleted that key, and then trimmed its log. After its `rejoin --reseed` into the same file, the unmarked `SET` was the only line about the key, beside a later certain row. A replay gave a state that never existed.

**Cause** A key that is as the new primary's again gets no row, and `DoubtOutdatedRows` doubts only rows.

**Fix** None. The file gets the delete if the old primary has not trimmed it.

**Test** `test_an_export_tells_that_a_write_dropped_by_a_promotion_was_undone` is expected to fail with the trim, and passes without.

**Wrong guesses** None was tried. A `rejoin` that compares rows could doubt the log's earlier entries. But the file does not say who exported an unmarked entry, so that would also doubt those from the writer's own earlier run.

**Cost** None.
