# An heir that was slow just before it got a log was excused

**Found by** a model, when a change to the clocks reshuffled a simulated test.

**Showed** A node began to stutter half a second after another, inherited its log, and was not shunned for a minute or more. That happened with 3 of 30 seeds, and with 10 after the change.

**Cause** It needed three late periods before the log came for the delay to count as its own, and had often had only two.

**Fix** Two are enough. No seed of the 30 fails.

**Test** `Health.AnHeirThatWasSlowBeforeIsShunnedToo`, `PrecedentTest.NorIsOneThatBeganTwoPeriodsBeforeTheLog`.
