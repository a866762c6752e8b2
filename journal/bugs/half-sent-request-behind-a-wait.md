# A half-sent request behind a wait never timed out

**Found by** a model testing the clients.

**Showed** It held 8 MiB of the buffer for as long as the wait lasted.

**Cause** `stall_timeout` applied only with no reply pending.

**Fix** It also applies behind a wait.

**Test** `test_a_half_sent_request_behind_a_wait_times_out`.

**Wrong guesses** None.

**Cost** None.
