# An export lacked a trimmed `EXPIRE` of a hash that had expired

**Found by** a model testing the operator's tools.

**Showed** The old primary gave a hash a deadline after the fork, trimmed that entry, and then removed the hash. `rejoin --reseed` exported nothing, and DR kept the hash.

**Cause** The comparison left out rows that a kept entry had written, but the removal's entry is not exported.

**Fix** Only entries that are exported stand in for rows.

**Test** `test_a_hash_whose_trimmed_deadline_has_passed_is_exported_as_deleted`, which failed before.

**Wrong guesses** None.

**Cost** None.
