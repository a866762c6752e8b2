# The export listed a hash's expiry as a lost delete

**Found by** a model testing the changes of role.

**Showed** Applying it deleted a hash that the new primary had made persistent.

**Cause** Cause 2: the primary removes expired hashes by ordinary entries.

**Fix** An entry that only deletes hashes whose deadlines were due is left out.

**Test** `test_an_export_has_amended_values_whole_and_no_expiry`.

**Wrong guesses** None.

**Cost** None.
