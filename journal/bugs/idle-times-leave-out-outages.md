# A stream's idle times left out outages

**Found by** two models, one testing clients and one checking a record of requests.

**Showed** After a measured power cut of 20 s, `XPENDING` gave an idle time of 0.3 s, and `XAUTOCLAIM` took nothing. The date of the delivery had moved.

**Cause** A delivery stores a log's time with no count of gaps, unlike a deadline. Five files turned it into a date, each by itself.

**Fix** `stamps.h` does that, and counts the gaps after the stored time as `TTL` does. `XCLAIM IDLE` and `RESTORE` can name a moment inside a gap, which no time stands for. From level 3, such a stamp holds a count of gaps too.

**Test** `IdleTime.CountsAMeasuredOutage`, `test_idle_times_count_an_outage_and_may_begin_inside_it`, `Stamps.*` and `TimeModel.*`.

**Cost** Outages count only from `upgrade finalize` on, and only the last 32. A delivery that was dated back across an outage before that then seems older by the outage. `OpenBugOfIdleTimes.*` shows the first limit.

**Wrong guess** At first gaps counted below level 3 too, and a moment inside one was stored as its end. An attacking model showed that `XCLAIM IDLE 300000` then read back as 388 ms, where 0.4.0 is right.

**Later** From level 4 every stamp holds its count of gaps, so forgotten outages count as they do for a deadline. That costs a delivery three or four bytes. See `Stamps.CountTheGapsThatAreForgotten`.
