# A node of 0.4.1 waited for ever for arrears that were unknown

**Found by** a model that read the code, and then with the released program, in 2 of 2 runs. It was never released.

**Showed** A standby restarted on 0.5.0 while its link was cut, and then went back to 0.4.1. It was current, and answered no read in 120 s. With no cut it answered in 0.5 s. A log that moves to an old node during an upgrade would read the same record.

**Cause** The takeover stored [unknown arrears](../doubts.md#arrears) as the highest position, in a field that level 3 already has. 0.4.1 puts reads off until the log reaches the stored position, and each heartbeat renews its patience. A new meaning for an old field is a new format too, and the snapshot of formats cannot see it.

**Fix** An unknown figure is stored as 0, which 0.4.1 never stores and reads as no arrears. It would have noted none there either.

**Options** One past the log's end would suit 0.4.1 too, but an heir of 0.5.0 could not tell it from a real figure. Storing nothing until level 4 would leave the standby short after a move, even once every node runs 0.5.0.

**Test** `test_a_standby_that_restarted_behind_a_cut_link_can_go_back`, which failed before.
