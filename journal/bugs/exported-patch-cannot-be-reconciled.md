# An exported `PERSIST` lacked its value

**Found by** a model testing the changes of role.

**Showed** The new primary's copy of a long string had expired, so the value was on neither site and in no export.

**Cause** Cause 2: entries were exported as they are, and some only amend a row.

**Fix** A patched string, or a hash whose deadline was moved, is also exported whole, as rows.

**Test** `test_an_export_has_amended_values_whole_and_no_expiry`.

**Wrong guesses** The first fix failed the whole command if those rows could not be read, so a lost table blocked `rejoin --reseed` and `promote --consistent` for good,
as a model testing it found. The writes are now exported alone then, and the command says so: `test_a_log_whose_tables_are_lost_is_still_exported_and_reseeded`.

**Cost** A larger export, and a call for each such key.
