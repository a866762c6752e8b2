# After a clean stop under load, logs still waited for a node that stayed off

**Found by** a model testing faults.

**Showed** All four nodes of a `3x` standby got SIGTERM at once while it was shipped to, and three were started. Up to nine logs and streams waited for the fourth.

**Cause** A stop did not wait for a log that was closed and had a problem, taking it for one that could not open. But a log is closed before its ends are recorded, and in a site that is stopping it has the problem of too few nodes. So the process ended as soon as its first log was done.

**Fix** A stop also waits for each log whose ends are being recorded.

**Test** `CleanStop.ALogThatLacksNodesRecordsItsEndsToo`, which failed before.

**Wrong guesses** A test with one log passes without the fix: it takes another log's end to wake the stop early.

**Cost** None beyond the 2 s that a stop may already take.
