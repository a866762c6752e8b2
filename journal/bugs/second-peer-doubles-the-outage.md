# With two standbys, a primary counted its outage twice

**Found by** a model testing the clocks.

**Showed** All clocks were right. The primary and one standby were off for 22 s, while another standby ran. Keys with 18 s left were then gone in 4 of 8 logs.

**Cause** A node kept only the peer that answered last, so the gap was believed and doubted by turns. A read moved the log's time past it, and the next term doubted it again.
For the same reason, a standby that was as far ahead as the primary could overrule a right one.

**Fix** A node keeps each peer's answer. The earliest date counts, and any peer past its trial ends the doubt. What a read has counted is taken out of a doubt that returns.

**Test** `ExpiryStories.WithTwoStandbysAndRightClocks` failed in 5 of 20 seeds without the fix. So did `BootWithClocksAhead.IsCorrectedByTheRightStandbyThoughTheWrongOneAnswersLast`.
No test shows the need for the last part by itself.

**Wrong guesses** None.

**Cost** A peer that was behind can shorten the counted outage for ten minutes after its last answer, though another answers since.
