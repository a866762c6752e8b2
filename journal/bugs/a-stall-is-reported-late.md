# A stall is reported late

**Found by** a model that overloaded a primary, and saw no stall in `status` through 7 to 15 s without a commit.

**Showed** In simulation, `stalled_ms` was still 0 after a write had waited for 11 s. It is meant to be 0 only below 10 s. The overload itself was not repeated.

**Cause** The watch looks once a second. A look that saw the log's last growth did not also note that the next commit was due.

**Fix** It does now, so a stall shows within a second of its tenth.

**Test** `StalledLog.IsReportedWithinASecondOfItsTenth`, which failed before.

**Wrong guesses** None.

**Cost** None. A log that changes owner still counts afresh.
