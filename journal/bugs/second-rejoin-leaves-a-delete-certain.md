# A second `rejoin` left a stale delete certain

**Found by** a model testing the fix for [a stale row](second-rejoin-leaves-a-row-certain.md).

**Showed** `rejoin --reseed` was killed after it exported a delete, DR set the key, and the second run left the delete `"certain":true`. Applying it would destroy a confirmed write.

**Cause** The file doubted only rows that were offered again. A delete is not offered once the primary has written its row, nor is a row that no longer differs.

**Fix** After comparing a log, `ExportDifferingRows` has the file judge every earlier certain row of that log by its key.

**Test** `test_a_second_run_doubts_deletes_of_keys_that_the_primary_has_written_since`.

**Wrong guesses** That it is enough to report the skipped deletes. If DR replaces the string with a hash, neither side has the string's row.

**Cost** A second run holds the keys of the file's certain rows in memory. A log that the first run had already dropped needed [another fix](second-rejoin-skips-a-dropped-log.md).
