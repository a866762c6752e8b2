# A standby's idea of a log's time ran ahead of its source's

**Found by** a model that read the code for more of the kind of [the new ruler's bug](restarted-ruler-expires-keys-early.md).

**Showed** In simulation a standby's clock ran 0.008% fast for 15 minutes. Its promotion then put the log's time 50 ms ahead, so even the newest key would expire that much early.

**Cause** A lead is a lower bound, and the highest one heard was kept until it was 100 ms beyond the upper bound. That allowed neither for drift, nor for the errors of the two nodes that compared their times.

**Fix** Both errors widen the comparison. Its bounds widen by 0.01% of the time that passes, and a standby's leads fall at that rate while entries come, until an answer raises them. A lead that has fallen by over 2 ms is stored.

**Test** `SteadyClock.OfAStandbyThatRunsFastDoesNotGainOnItsSource`, which failed before, and `SlowClockCalls.DoNotPutAStandbyAheadOfItsSource`.
