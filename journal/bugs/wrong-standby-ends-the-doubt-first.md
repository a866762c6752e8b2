# A standby that is ahead ends the doubt before a right one answers

**Found by** a model testing the clocks of three sites.

**Showed** One standby had run 2 h ahead for two minutes, and the primary booted as far ahead. The right standby answered 3 to 15 s later. Keys that had been given an hour were gone.

**Cause** From reading the code: in `LogClock::AfterBoot`, one peer that has been up for two minutes ends the doubt, though others are unheard.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None was tried. One idea is to end the doubt early only once every configured peer has answered.

**Test** `StandbyThatIsAhead.MeasuresTheOutageRightlyBeforeARightOneAnswers`, which 0.3.0 was expected to fail.
