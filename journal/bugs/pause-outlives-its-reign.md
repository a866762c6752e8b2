# A pause outlived the peer's rejoin and two changes of role

**Found by** a model that tested 0.4.0.

**Showed** b paused a, and handed over to c. a rejoined c. When c handed back, b's pause was in force again. Five writes were confirmed without a, and its promotion lost them.

**Cause** Each verb ended only the pauses between the two clusters that it named.

**Fix** `ChangeSettings` ends all of a cluster's pauses when it begins or ceases to be the primary.

**Test** `test_no_pause_outlives_a_change_of_roles`, `WordOfAPrimary.HasNoPauseFromBeforeItsReign`, and `PAUSE_STAYS` in `awaiting.pml`.

**Cost** A peer that is still down must be paused again after a change of roles. `switchover` names it.
