# Keys expire late on a booted standby whose date once stepped back (open)

**Found by** a model testing the clocks. It is what [its find's fix](old-correction-drops-a-standbys-outage.md) left.

**Showed** Both sites' dates stepped back an hour. Later the standby was off for five minutes, and was promoted. A key that had expired meanwhile was served.

**Cause** Its boot may have put the hour back, and that looks the same as an outage. Harbor takes the reading under which no key goes early.

**Fix** None, beyond counting the time since the boot. With the primary lost, nothing tells which side of the step was right.

**Test** `OpenBug.AStandbyDropsItsOutageIfBothSitesDatesOnceSteppedBack`, which is expected to fail.
