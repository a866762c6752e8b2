# A restart just after a correction drops the doubted outage

**Found by** a model testing the clocks.

**Showed** With its standby down, a primary was off for 30 s and booted two hours ahead. Its clocks were corrected, a key was set, and all nodes restarted before the date had followed. The key expired 34 s late.

**Cause** Probably this: steady time goes back at the restart, and `LogClock::AfterBoot` limits the gap by the last term's lead, which is over the old steady time.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None was tried, for lack of time. That limit also keeps a step ahead from expiring keys early.

**Test** `BootWithClocksAhead.ThenARestartJustAfterTheCorrectionServesNoKeyLate`, which 0.3.0 was expected to fail.
