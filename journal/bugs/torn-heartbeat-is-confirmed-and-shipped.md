# A heartbeat on too few disks was confirmed and shipped

**Found by** the random simulator, in seed 10211 of 1204d09.

**Showed** Entry 31 of a `3x` primary reached two disks. An heir below full width told a client that the log ended at 31. Both disks and etcd were lost, and after `recover` another entry took that position. A directed test showed that such an entry also reached DR.

**Cause** A log [withheld its last stripe](3x-primary-shows-a-write-on-too-few-disks.md) only if that changed a key.

**Fix** Any entry in such a stripe counts, in a landing stream too. It is not shipped, and the log's position and entries get an error. Keys are read as before.

**Test** `ReadsOnly.ATornHeartbeatIsNeitherConfirmedNorShippedButKeysAreRead`, which failed before. The seed now passes, but draws other faults, so that proves nothing.

**Wrong guesses** That nobody had seen the entry, and the ledger was wrong to count what an engine applies. The trace lists no confirmations of a log's end. With a ledger that forgot entries of which nobody was told, the seed still failed. That change was dropped, so the ledger may yet fail a seed for an entry that really was withheld.

**Cost** No mark is made for a heartbeat, so an idle `3x` log that is taken over with fewer than three nodes may well end in one that is unsure. Its position, waits, `HARBOR.LOG`, the end of `log read`, seeds and `verify` then get an error until a third node starts.
