# Keys expire late on a booted site whose date once stepped back

**Found by** a model testing the clocks. It is what [its find's fix](old-correction-drops-a-standbys-outage.md) left.

**Showed** Both sites' dates stepped back an hour. Later the standby was off for five minutes, and was promoted. A key that had expired meanwhile was served. A primary does the same, unless [a peer ran throughout](old-step-back-drops-a-primarys-outage.md).

**Cause** Its boot may have put the hour back, and that looks the same as an outage. Harbor takes the reading under which no key goes early.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None can exist. Say the step was right and the site is off for 65 minutes; or the step was wrong, the site is off for five, and the boot undoes it.
Every clock and disk reads the same in both, the clocks end up right in both, and a key with half an hour to live is due in only one.

**Test** `BootOfAStandby.ServesNoKeyLateThoughBothSitesDatesOnceSteppedBack`, which 0.3.0 was expected to fail.

**Wrong guesses** Believing a gap that is too short to hold the whole step would pass that test. It would expire keys early when a boot undoes part of the step, and those are gone for good.
