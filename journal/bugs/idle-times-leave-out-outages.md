# A stream's idle times leave out outages (open)

**Found by** two models, one testing clients and one checking a record of requests.

**Showed** After a measured power cut of 20 s, `XPENDING` gave an idle time of 0.3 s, and `XAUTOCLAIM` took nothing. The date of the delivery had moved.

**Cause** A delivery stores a log's time with no count of gaps, unlike a deadline.

**Tried** Nothing yet. Adding the gaps after the stored time mends reads, but `XCLAIM IDLE` and `RESTORE` can name a moment inside a gap, which no stored time stands for.

**Test** `OpenBugOfStreams.AnIdleTimeLeavesOutAMeasuredOutage` is an expected failure.
