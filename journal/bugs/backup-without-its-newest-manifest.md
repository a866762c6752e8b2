# A backup that had lost its newest manifest and seal passed for an older one

**Found by** reading. The manual named it as an exception.

**Showed** `verify` found nothing, and the default restore lacked the last run's writes.

**Cause** Both objects lay side by side, and packs without a manifest are also what a killed run leaves.

**Fix** Each round has a second seal in the folder `index`. That sorts first, so a copy that is made in order during a run still looks whole. Rounds of 0.4.0 have no such seal. If every object of the newest round is lost, nothing in the store can tell: it has the same bytes as before that run, and a restore may have no cluster to ask. With only the packs left, it has those of a run that was killed, which must restore.

**Test** `DamagedBackups.TheNewestManifestIsMissedThoughItsSealIsLostToo`, which failed before. `OpenBug.ABackupThatLostAllOfItsNewestRunPassesForAnOlderOne` is expected to fail.

**Cost** One more empty object for each round.
