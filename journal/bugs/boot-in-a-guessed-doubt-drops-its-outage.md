# A boot during a guessed doubt drops its own outage (open)

**Found by** a model testing the clocks.

**Showed** A boot corrected a standby that was ahead, and it was promoted. Within two minutes it was off for 30 s. A key that was set in between expired 32 s late.

**Cause** By the code, `LogClock::GapIsGuess` takes the whole gap for a guess, the new outage included, and a guess never counts.

**Fix** None was tried, for lack of time. A term holds one doubt, and would need a guessed and a credible one.

**Test** `OpenBug.ABootDuringAGuessedDoubtDropsItsOutage`, which is expected to fail.
