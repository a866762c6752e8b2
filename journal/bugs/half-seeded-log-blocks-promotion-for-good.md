# A log that was given up can still block the promotion of all

**Found by** a model testing the operator's tools.

**Showed** After `accept-loss --empty`, the primary began to seed the log and was lost; or the standby's etcd was rebuilt. `promote` then refused all
logs, and `accept-loss` said that none was waiting.

**Cause** A promotion forgave a log that was given up only while it was empty, and the note of that is only in etcd. No command could give up a log
that was open.

**Fix** `accept-loss --empty --log N` also gives up a standby's log that is empty or half seeded, and the refusal says so. A promotion leaves a
half-seeded one closed until it is emptied, [as if it had not answered](unmarked-closed-log-blocks-promotion.md).

**Test** `test_a_log_that_is_half_seeded_can_be_given_up_and_blocks_no_promotion`.

**Wrong guesses** None.

**Cost** A half-seeded log takes that command twice, and `--consistent` is still refused beside one.
