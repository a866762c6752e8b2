# A stream's idle times left out outages

**Found by** two models, one testing clients and one checking a record of requests.

**Showed** After a measured power cut of 20 s, `XPENDING` gave an idle time of 0.3 s, and `XAUTOCLAIM` took nothing. The date of the delivery had moved.

**Cause** A delivery stores a log's time with no count of gaps, unlike a deadline. Five files turned it into a date, each by itself.

**Fix** `stamps.h` does that, and counts the gaps after the stored time as `TTL` does. `XCLAIM IDLE` and `RESTORE` can name a moment inside a gap, which no time stands for. From level 3, such a stamp holds a count of gaps too.

**Test** `CallTest.AnIdleTimeCountsAMeasuredOutage`, `test_idle_times_count_an_outage_and_may_begin_inside_it`, `Stamps.*` and `TimeModel.*`.

**Cost** Until `upgrade finalize`, a moment inside a gap is stored as the gap's end. A delivery that 0.4.0 dated back across an outage now seems older by that outage. Only the last 32 outages count.
