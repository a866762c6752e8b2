# `status` showed the time of a backup that was known to be broken

**Found by** a model testing the operator's tools.

**Showed** A backup had lost its packs, and its agent was taking new bases. `status` went on showing its old time, and `backup list` failed.

**Cause** The agent told each log the end of its last whole chain, even if that was broken.

**Fix** Broken chains no longer count, from the first part of the new base on. `list` shows that no time can be restored.

**Test** `DamagedBackups.TheirSiteShowsNoTimeUntilItHasNewBases`.

**Cost** None.
