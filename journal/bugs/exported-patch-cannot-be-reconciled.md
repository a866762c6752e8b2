# An exported `PERSIST` lacked its value

**Found by** a model testing the changes of role.

**Showed** The new primary's copy of a long string had expired, so the value was on neither site and in no export.

**Cause** Cause 2: entries were exported as they are, and some only amend a row.

**Fix** A patched string, or a hash whose deadline was moved, is also exported whole, as rows.

**Test** `test_an_export_has_amended_values_whole_and_no_expiry`.

**Wrong guesses** None.

**Cost** A larger export, and a call for each such key.
