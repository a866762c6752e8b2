# A forced `recover` forgot a loss that was known

**Found by** a model testing losses past the tolerance.

**Showed** A log waited for lost entries. After `recover --force` it served nil and old values.

**Cause** Cause 14: `recover` never read the old pointers, and wrote marks of 0.

**Fix** A sound pointer of the same cluster is kept, unless the disks have a later directory. If its directory is gone, the log is in doubt.

**Test** `Witnesses.ForcedRecoverKeepsEtcdsMark`.

**Wrong guesses** None.

**Cost** Putting only the nodes' disks back from a backup now needs `accept-loss`.
