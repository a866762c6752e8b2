# Two backups with one path in different stores shared a hold

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** One agent's runs freed the entries that the other had yet to fetch, so the other backup lost those times.

**Cause** The hold was named by the URL, which has no endpoint or host.

**Fix** A backup has a random id. The hold is named by that, the URL and the endpoint.

A model that tested this fix found that 0.4.0's hold then stayed for a week, with all entries. An agent now drops it once its own is set.

**Test** `CoveredWrites.TheHoldOfTheReleaseBeforeIsReplaced`, and `TakingBackups.TwoWithOneUrlInTwoStoresHaveAHoldEach`, which failed before.

**Cost** If another backup shared that hold, it has none until its agent next runs, and may need new bases.
