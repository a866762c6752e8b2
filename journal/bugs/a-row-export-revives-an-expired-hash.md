# A row export revives an expired hash

**Found by** a model testing the operator's tools.

**Showed** The fields of an expired hash were certain, but the row with its deadline was not. Applying the certain rows made it live for ever.

**Cause** Any expired row was doubted, since the primary's may have vanished without an entry. That is true only of strings.

**Fix** Only strings are doubted for that.

**Test** `test_an_expired_hash_is_as_certain_as_its_fields`, which failed before.

**Wrong guesses** None.

**Cost** None.
