# `accept-loss --empty` failed for a log whose whole loss showed only after its end was given up

**Found by** `test_a_log_with_no_blocks_left_can_only_be_emptied`, on a busy machine.

**Cause** The verb empties only the logs that say they need it. A landing stream first reported its end as lost, and the rest only once that was accepted.

**Fix** The verb looks again at the logs that refused, and goes on with those that now need what `--empty` allows.

**Test** That test, which meets the case only by a race.

**Wrong guesses** None.
