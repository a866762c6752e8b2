# After clocks were behind for a moment, `prune` deleted times that it had to keep

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** A base was taken while the clocks were 40 days behind. `prune --keep 30d` then dropped chains that were a minute old, and listed all 40 days as restorable.

**Cause** A base's age was its date's, and a chain was taken to have every date between its first and its last.

**Fix** A time goes only if it is old by the log's own time too. A chain records the steps of its dates. For older chains, `restore --at` and `prune` work those out from the terms.

**Test** `PruningBackups.ClocksThatWereBehindAgeNoBaseAndListNoTimes`, which failed before.

**Cost** Time for which the primary was off does not count towards `--keep`.
