# Under overload, expired hashes piled up again

**Found by** rerunning the earlier bug's reproduction on 8cf284dd. It passed on 88abfbe.

**Showed** One log took 85,000 to 100,000 hashes a second for 45 s, each to live 1 s. At the end, 18 and 25 s of them were still stored, in two runs on a busy machine. The limit is 15.

**Cause** The sweep had at most half of the log, and none while it found and fetched its keys. Nothing slowed clients that outran it.

**Fix** While the sweep is late, clients wait until it has deleted twice what they added. See [pacing the sweep](../pacing-the-sweep.md).

**Test** `SlowSweep.*`.
