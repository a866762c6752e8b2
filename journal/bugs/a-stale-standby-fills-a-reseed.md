# A stale standby fills a reseed

**Found by** a model testing three sites.

**Showed** After `rejoin --reseed`, a standby that the primary no longer fed filled half of the logs. The copy could be promoted, and lacked confirmed writes.

**Cause** An empty log took its first copy from whichever source came first.

**Fix** While the primary ships to a cluster, only the primary fills its empty logs. When another source offers a copy, the log asks the primary, through its sources. After a `rejoin` only the primary's "no" lets that source in. A new standby, or a log whose loss was accepted, also goes on if the primary is silent.

**Rejected** A source recorded in the settings needs a new level, and a rule for when it ends. A least position for each log would not keep a narrowed filter.

**Test** `TwoSources.AStaleStandbyDoesNotFillAReseedEvenIfThePrimaryIsSilent`, and `ANY_SEEDER` in `sites.pml`.

**Cost** A relay's first copy begins one question later. If the primary dies before it has begun a reseed, that waits for a promotion.
