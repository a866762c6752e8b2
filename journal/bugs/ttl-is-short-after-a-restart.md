# `PTTL` was about 110 ms short just after a site restarted

**Found by** a model checking a record of requests, twice.

**Cause** A node that recalls the time from its file claims an error of 101 ms, and a read takes the latest time that it may be. A read that hid a key waited until that time had surely passed, so no key expired early. A read that only told the time did not wait.

**Fix** It waits too. That covers `TTL`, a script's `TIME` and idle times.

**Test** `TimeToLive.IsNotShortOnANodeThatIsUnsureOfTheTime`, which gives the owner that error. A node usually sheds it before a log opens: 27 restarts of real processes did not show the bug.

**Cost** Such a read waits for up to twice its node's error, as a write does: 0.2 s just after a restart, and usually under a millisecond.
