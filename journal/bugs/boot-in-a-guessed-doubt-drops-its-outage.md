# A boot during a guessed doubt drops its own outage

**Found by** a model testing the clocks.

**Showed** A boot corrected a standby that was ahead, and it was promoted. Within two minutes it was off for 30 s. A key that was set in between expired 32 s late.

**Cause** By the code, `LogClock::GapIsGuess` takes the whole gap for a guess, the new outage included, and a guess never counts.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None was tried, for lack of time. A term holds one doubt, and would need a guessed and a credible one.

**Test** `BootOfAStandby.AgainAfterItsPromotionServesNoKeyLate`, which 0.3.0 was expected to fail.
