# A standby confirmed writes for 11 s after it knew of an unreadable stripe

**Found by** a model testing losses.

**Showed** `HARBOR.WAIT` answered 1, and `status` printed "This copy current" above "UNREADABLE".

**Cause** Cause 4. A loss counted only after a rebuild had failed, a check each second had seen that, and a checkpoint had had 10 s to rescue the entries.
The screen's first row looked only at lag.

**Fix** Repair signals when an extent lacks more than m blocks. If too few of its copies are left that could help, the log confirms nothing from that moment,
and closes its grant at once. Confirmations return by themselves if the rebuild or the rescue works. [Nodes that are merely down](standby-confirms-while-a-table-is-out-of-reach.md) are another case. No pause comes from an extent
that the log is about to drop: a standby's trimming waits for new entries, so a pause would keep that extent for good.

**Test** `UsableCopy.NothingIsConfirmedOnceAStripeIsKnownToBeUnreadable`.

**Wrong guesses** The test passed at first without the fix. In the simulator the rescue's checkpoint ends at once, so the test has to slow the engine.
