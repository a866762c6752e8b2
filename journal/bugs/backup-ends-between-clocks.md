# A backup succeeded, but its newest writes could not be restored

**Found by** `BackupStories`, in about one seed in 30 beyond those that had been run.

**Showed** The restore went back past writes that the last run had stored. In 3 of 400 seeds it found no moment at all.

**Cause** A run ended once every log had an entry dated after its start. A moment also needs all logs to follow one clock, and after a failover on the primary they do not for a second or two.

**Fix** The run goes on until all logs have followed one clock since its start, or stand still.

**Test** `BackupStories.ARunEndsOnlyOnceItsLogsHaveOneMoment`, whose seeds failed before.
