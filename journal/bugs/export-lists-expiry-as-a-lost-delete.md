# The export listed a hash's expiry as a lost delete

**Found by** a model testing the changes of role.

**Showed** Applying it deleted a hash that the new primary had made persistent.

**Cause** Cause 2: the primary removes expired hashes by ordinary entries.

**Fix** An entry that only deletes hashes whose deadlines were due is left out. Where the log is trimmed, a missing field is not `certain` if the primary
has changed its hash since.

**Test** `test_an_export_has_amended_values_whole_and_no_expiry` and `test_a_trimmed_expiry_is_not_surely_a_delete_of_a_hash_that_the_primary_kept`.

**Wrong guesses** None.

**Cost** None.
