# A standby with tight disks held back even its slowest log

**Found by** a model testing the core. [The holding back of leading logs](full-standby-cannot-free-itself.md) caused it.

**Showed** A standby was tight, but had room for its whole backlog of 190 s. Its two logs were level, yet both were refused with `the peer's disks are full`. It caught up in 59 and 71 s, where roomy disks took 7.

**Cause** A log compared its present end with the time through which all logs are complete, which is published every 10 s. A log that catches up gains minutes in that time. So each seemed to lead, and waited for the next publication.

**Tried** By reasoning only: publishing at once while a log waits. Each publication asks every owner and changes every node's view, and the slowest log would still wait for it.

**Fix** A log compares the end that it had 15 s ago, which is older than the published time. So the slowest never seems to lead. The same case then took 7 s.

**Cost** A log that really leads runs on for 15 s more before it waits. On a fast link it may fill the disks in that time, as it did in 0.4.0.

**Test** `LevelCatchUp.HoldsNoLogBack`, which failed before.
