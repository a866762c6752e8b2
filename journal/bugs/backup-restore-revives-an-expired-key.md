# A cluster restored from a backup served a key that had expired at the chosen time

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** The time lay between the loss of the primary and the promotion. After `settle-outage --outage 0`, keys had the time that was left at the log's last entry.

**Cause** The restore point had each log's position, but not its time.

**Fix** The point has the time too, and each restored log gets an empty entry with it.

**Test** `RestoringBackups.AKeyThatExpiredWhileThereWasNoPrimaryStaysExpired`, which failed before.

**Cost** The new cluster must be at level 3, as any that 0.4.1 makes is.
