# An `LTRIM` that was within the limits was refused

**Found by** a model testing commands.

**Showed** A trim that kept 36 MB of a list failed every time. On full disks, any trim of over 100,000 elements got `OOM`.

**Cause** A trim that removes most of a long list wrote the rest again, whether or not that could be stored.

**Fix** It deletes by name if the rest does not fit an entry, or if the disks are full.

**Test** `CollectionsTest.ATrimDeletesByNameIfItCannotStoreWhatItKeeps`.

**Cost** None.
