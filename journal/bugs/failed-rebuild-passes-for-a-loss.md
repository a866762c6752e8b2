# A failed rebuild passed for a loss

**Found by** a model testing real processes.

**Showed** On full disks, each copy of a table had a bad spot in a different stripe. Every key could be read, but Harbor advised `accept-loss --empty`, which emptied the log.
And after two seconds of read errors on all disks during a scrub, a log dropped all its history, floor included.

**Cause** An extent with too many damaged copies counted as lost once any rebuild of it had failed. The rebuild might only have lacked room, or the errors might have ended since.

**Fix** After such a failure the owner tries to read the whole extent, and that decides. History is dropped only after another such try, before and after which every holder's disk reads or is evicted.

**Test** `Margin.AnExtentThatHasNoRoomToBeRebuiltIsLostOnlyIfItDoesNotDecode` and `KeepingHistory.ItOutlastsReadErrorsOnItsLastGoodDisk`.

**Cost** One read of such an extent at each retry. Lost history stays listed while a holder's disk is dead, until that node is evicted.
