# Seven overlapping `recover` commands left the site down

**Found by** a model testing [the fix for two of them](overlapping-recovers-stop-the-site.md).

**Showed** No log was served afterwards, in 3 of 3 runs. Three at once passed.

**Cause** A command gave up after five attempts. It had raised the nodes' generation above the winner's, so they refused every owner.

**Fix** An attempt that another `recover` has overtaken does not count. Each rival wins only once, so the retries end. They are spaced at random.

**Test** `OverlappingRecovers.LeaveTheSiteServingHoweverManyTheyAre`.

**Cost** A pause of at most 5 s before a retry.
