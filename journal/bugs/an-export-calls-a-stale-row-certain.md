# An export calls a stale row certain

**Found by** a model testing the operator's tools.

**Showed** After the fork the old primary only renewed a hash's expiry, and the new one debited a field. `rejoin` exported the old balance as certain, so applying it undid the debit.

**Cause** [Values that the writes only amend](exported-patch-cannot-be-reconciled.md) were exported without a look at the new primary.

**Fix** They are certain only if the new primary's entries since the fork can all be read, and none has that key.

**Test** `test_an_amended_value_is_not_certain_once_the_primary_has_written_its_key`, which failed before.

**Wrong guesses** None.

**Cost** For a log with such values, `rejoin` reads the new primary's entries since the fork.
