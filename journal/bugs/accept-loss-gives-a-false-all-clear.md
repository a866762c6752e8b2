# `accept-loss` gave an all-clear for logs that it could not ask

**Found by** a model testing the runbooks.

**Showed** With a lost log's owner paused, the command printed "No log is waiting for lost data" and exited 0.

**Cause** A log that nobody reported, or that was still opening, counted as healthy.

**Fix** The all-clear needs every log in question to be open. Otherwise the command fails, and names the others.

**Test** `test_accept_loss_does_not_vouch_for_a_log_that_is_not_open`.

**Cost** None.
