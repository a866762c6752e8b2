# After `recover`, an interrupted cut could not be given up

**Found by** a model testing the operator's tools.

**Showed** `promote --consistent` could not write its export, and etcd was then lost and rebuilt. `promote --force` was refused, though nothing had been dropped.

**Cause** The cut's time comes back with the settings, but the note of how far it had come was only in etcd.

**Fix** Without that note `--force` goes on from what is left. The refusal without it says to keep the export.

**Test** `KilledPromotion.WhoseRecordWasLostWithEtcdYieldsToAForcedPlainOne`, which failed before.

**Wrong guesses** None.

**Cost** If some logs had already gone back, those writes are only in the export.
