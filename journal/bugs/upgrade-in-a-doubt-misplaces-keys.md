# An upgrade during a doubt of 0.3.0 misplaced new keys

**Found by** a model testing expiry.

**Showed** A lock that 0.3.0 set just after a boot with wrong clocks expired early after the upgrade, or lived for two hours.

**Cause** Its deadline already included the outage as 0.3.0 saw it. The gap then counted the outage again, as for older keys.

**Fix** The gap records what 0.3.0 counted. A key expires only once it has under both readings, and is served only while it is live under both. Reading 0.3.0's life rows would be exact, but would keep a second rule for a window of two minutes.

**Test** `Gaps.AKeyFromADoubtOfAnEarlierReleaseIsNeitherEarlyNorLate`.
