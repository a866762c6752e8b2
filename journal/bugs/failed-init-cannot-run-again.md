# An init that failed could not run again

**Found by** a model testing the operator's tools.

**Showed** `init --peer` failed for a missing file, and from then on refused to overwrite the authority that it had made.

**Cause** Cause 12: the authority is written first, and the cluster's file last.

**Fix** A mark in the TLS folder says that its authority has never been used, until `init` is done.

**Test** `test_an_init_that_failed_runs_again`.

**Wrong guesses** None.

**Cost** None.
