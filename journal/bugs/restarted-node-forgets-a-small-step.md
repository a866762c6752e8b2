# A restarted node forgot a small step of the clocks, and dated keys expired early

**Found by** a model that read the code for more of the kind of [the dated deadline's bug](dated-deadline-misses-the-sites-date.md).

**Showed** In simulation, all clocks were set back 700 ms, and later the site's processes restarted. For a second the date was 694 ms ahead, so a key that was given a date then expired that much early.
A node whose answers about the time were 30 ms slow also had its date 31 ms ahead.

**Cause** The settings record only steps of over a second. A node learnt the rest in its first round, a second after it had begun to serve. It also took the width of its bounds on the ruler for a step.

**Fix** A node reads the machines' clocks in the poll that gives it the time. The date moves only if it lies outside what the bounds allow.

**Test** `DatedDeadline.IsNotEarlyJustAfterARestartThatFollowsASmallStep` and `DatedDeadline.KeepsItsDateThroughSlowAnswersRestartsAndAPromotion`, which both failed before.

**Cost** None.

This also fits [the dates that came 150 ms early](restarted-ruler-expires-keys-early.md) after an overloaded standby had restarted and been promoted: a date that is so far behind moves `PEXPIRETIME` that way. That run was not reproduced.
