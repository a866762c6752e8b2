# A differing row was certain though the new primary had written its key

**Found by** a model reading the export, and another testing the operator's verbs.

**Showed** `rejoin --reseed` called a string certain whose key DR had made a hash, and the reverse. So it did with the deletion or the past deadline of a hash whose field DR had changed. Applying them destroyed confirmed writes.

**Cause** `ExportDifferingRows` judged row by row, and a key's string, hash and fields are separate rows.

**Fix** It judges by the user's key.

**Test** `test_a_row_is_not_certain_once_the_primary_has_written_another_row_of_its_key`.

**Wrong guesses** That checking the row of the other type is enough. A change to an existing field leaves the hash's own row alone.

**Cost** More rows need comparing. Each written key is remembered twice, so the limit on that memory is now 256 MiB for each side of a log, from 128.
