# A following user's WATCH could get READONLY

**Found by** a model, which saw one such error in 24 switchovers. That it was this path is a guess.

**Showed** `READONLY`, where the manual promises a wait or `MOVED`.

**Cause** Only queued commands waited out a log that had stopped taking writes.

**Fix** Commands that run by themselves do too.

**Test** `FollowingTest.WaitsOutALogThatRefusesWrites`.
