# A restored etcd rolled logs back before `recover` could run

**Found by** a model testing the operator's upkeep.

**Showed** Two nodes went down after a backup of etcd. Once that was restored, confirmed keys read nil and their blocks were deleted, or `recover
--force` failed for good.

**Cause** Cause 9: a takeover trusted the pointer. The returning nodes still had the old directory, so it opened, and its new directory outranked the
true one or shared its id.

**Fix** Unless m+1 holders have kept the pointer's directory since it was written, the heir asks every node for the log's directories. A later one
with two records puts a doubt in the pointer, and the log stays closed until `recover --force`. An empty pointer is checked likewise.

**Test** `Witnesses.KeepARestoredEtcdFromRollingALogBack`, `AreHeardThoughTheOldHoldersNeverRestarted` and
`KeepAnEtcdFromBeforeTheLogFromStartingItAfresh`.

**Wrong guesses** Refusing an epoch that a holder has seen is outrun by the next claim. Asking only when the end is not vouched for misses holders
that were cut off, and never restarted. An owner that closed on seeing a later directory, with etcd out of reach, was only meeting its heir.

**Cost** A takeover waits for m+1 holders' answers, which need no disk. After a restart of the site it asks every node, and waits up to 2 s for one
that is marked up. The pointer and the directory each gain a field.
