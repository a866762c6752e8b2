# A deposed primary serves its old log

**Found by** a model testing the operator's tools.

**Showed** Where `GET` said that another cluster had been promoted, `HARBOR.LOG` listed abandoned writes and then empty pages, and `HARBOR.POSITION` answered.

**Cause** [The earlier fix](deposed-primary-serves-old-data.md) covered only reads of keys.

**Fix** Both commands make the same check. Waits keep their own error, and the operator can still use `log read` there.

**Test** `test_a_deposed_primary_shows_neither_its_log_nor_its_position`, which failed before.

**Wrong guesses** None.

**Cost** None.
