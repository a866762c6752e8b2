# A site with nodes of 0.4.0 could shed no branch

**Found by** a model that tested the operator's tools on real processes.

**Showed** The copy from before a reseed stayed, since a node of 0.4.0 owned log 0.

**Cause** Only the first log's owner drops branches, and 0.4.0 has no such task.

**Fix** The first owner with a ceiling of 3 does, or else the first such node. The same node ends the pause of a killed switchover, which had the same flaw.

**Test** `MixedSite.DropsTheCopyFromBeforeAReseed...`, which fails if only owners may be in charge. The tester's script uses the real 0.4.0.

**Cost** None.
