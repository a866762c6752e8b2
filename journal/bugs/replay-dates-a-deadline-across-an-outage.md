# `replay` let the wall clocks expire a key early

**Found by** a model that [tested the new rule for outages](../testing-time-and-scans-0.5.0.md), by reading each use of `LogTime::LikelyEnd`.

**Showed** A key was set for an hour. Its site booted with clocks 59 minutes ahead, and no peer measured that. An `INCR` of the key was then lost in a promotion. After `replay` the key was nil within 70 s of being set, while its untouched twin lived on.

**Cause** An export shows a deadline as a date, and across an open gap that date is the clocks' guess. `replay` made a new deadline of it, which no gap followed. It already refused that for a gap after the fork, and missed those before it.
Clocks that fell behind gave the opposite: the key lost its doubt, and was served late.

**Fix** Such a line's `dating` is as of its deadline, so it has fewer gaps than the fork. `replay` leaves it out as `uncertain`, also in 0.4.1.

**Test** `test_replay_lets_no_clock_shorten_a_life_from_before_an_outage`, which failed before, and `Exporting.DatesADeadlineFromBeforeAnOutageThatOnlyTheDatesHaveTimed`.

**Cost** The line is left out under right clocks too, until the operator removes its `dating`. Applying it exactly needs a count of gaps for each effect, through `ProlongDeadlines` and the request.
An export that 0.4.1 wrote while a gap was open does not say which deadlines were guesses.
