# A restart just after a correction drops the doubted outage (open)

**Found by** a model testing the clocks.

**Showed** With its standby down, a primary was off for 30 s and booted two hours ahead. Its clocks were corrected, a key was set, and all nodes restarted before the date had followed. The key expired 34 s late.

**Cause** Probably this: steady time goes back at the restart, and `LogClock::AfterBoot` limits the gap by the last term's lead, which is over the old steady time.

**Fix** None was tried, for lack of time. That limit also keeps a step ahead from expiring keys early.

**Test** `OpenBug.ARestartJustAfterACorrectionDropsTheDoubtedOutage`, which is expected to fail.
