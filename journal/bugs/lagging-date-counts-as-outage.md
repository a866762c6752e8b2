# `settle-outage` under right clocks expired keys up to 100 ms early

**Found by** a model that attacked the fixes of time.

**Showed** After a step of 90 ms, or some switchovers, an outage that was settled by the dates cut 17 to 82 ms from older keys.

**Cause** A log's date [may lag](promotions-make-keys-late.md) behind its site's. The gap began at the lagging date, and ended at the right one.

**Fix** From level 3 a term stores the lag, and a gap leaves it out.

**Test** `TimeToLive.IsNotCutByADateThatLaggedBeforeASettledOutage`.

**Left** A term from before `upgrade finalize` does not tell its lag. Taking 100 ms off for all of those would change `PEXPIRETIME` of every key that an earlier release stored. `OpenBug.ADateThatLaggedBeforeFinalizingCutsATimeToLive` shows the cut.

**Ended in 0.5.0,** where [no date expires a key](../nobody-settles-an-outage.md). `TimeToLive.IsNotCutByADateThatLaggedBeforeAnOutage` runs before and after finalizing.
