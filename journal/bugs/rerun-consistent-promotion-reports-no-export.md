# A rerun reported an empty export

**Found by** a model testing the changes of role.

**Showed** A killed `promote --consistent` had dropped 500 writes, and its rerun said 0. So did `rejoin --json`.

**Cause** Cause 2: they counted their own run.

**Fix** They count the file.

**Test** `test_a_second_run_reports_all_that_the_first_has_dropped`.

**Wrong guesses** None.

**Cost** None.
