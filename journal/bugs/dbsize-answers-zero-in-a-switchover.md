# `DBSIZE` answered 0 during a switchover

**Found by** a model testing following users.

**Showed** A following user's `DBSIZE` that met the pause got 0, though both sites had every key.

**Cause** A log that redirected was skipped, which is right if a fellow node now counts it. Here it had gone to the other site.

**Fix** After a redirection, the command checks again that this site serves the user.

**Test** `test_dbsize_never_leaves_out_a_log_that_goes_to_the_other_site`.

**Cost** None.
