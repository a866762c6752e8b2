# A backup that had lost its newest manifest and seal passed for an older one

**Found by** reading. The manual named it as an exception.

**Showed** `verify` found nothing, and the default restore lacked the last run's writes.

**Cause** Both objects lay side by side, and packs without a manifest are also what a killed run leaves.

**Fix** Each round has a second seal in the folder `index`. That sorts first, so a copy that is made in order during a run still looks whole. Rounds of 0.4.0 have no such seal.
If every object of the newest round is lost, the store has the same bytes as before that run. A model that reviewed this saw that each log's hold records how far the backup had come. So `verify -c` asks the cluster, and fails if the store ends earlier.

**What is left** With no cluster to ask, nothing can tell, and a restore must work without one. With only the packs left, the store has the bytes of a run that was killed, which must restore too.

**Test** `DamagedBackups.TheNewestManifestIsMissedThoughItsSealIsLostToo`, which failed before, and `CoveredWrites.TheirSiteKnowsIfTheNewestRunIsLost`. `StatedLimit.ABackupThatLostAllOfItsNewestRunPassesForAnOlderOne` asks no cluster, and is expected to fail.

**Cost** One more empty object for each round.
