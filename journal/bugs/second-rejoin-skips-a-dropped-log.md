# A second `rejoin` left the rows of a dropped log certain

**Found by** a model reading the fix for [a stale delete](second-rejoin-leaves-a-delete-certain.md).

**Showed** `rejoin` exported a row and dropped its log, and DR set the key. A second run exited 0, and left the row `"certain":true`.

**Cause** Only a log whose rows were compared had its earlier rows judged. A dropped log has nothing to compare, and no longer tells where it forked.

**Fix** A certain row carries its fork. Every run reads the primary's log from there, and doubts the rows whose keys it finds.

**Test** `test_a_second_run_judges_the_rows_of_a_log_that_the_first_has_dropped`, which failed before.

**Wrong guesses** That the second run's own fork would do. It is 0 after a reseed, and too late once the standby has caught up.

**Cost** A run doubts all of a log's rows if the primary has trimmed past their fork, or cannot read its log from there.
