# Hashes that expired on full disks left them full for good

**Found by** a model testing the store.

**Showed** Small hashes filled disks with a reserve of 8 MiB, and then all expired within seconds. In four runs of five no space ever returned.
`status` said that a commit did not end, and advised `harbor checkpoint`, which did not return.

**Cause** There were two.

- The sweep of expired hashes ends its entries by itself, so it never asked [the ration of deletes](deletes-use-up-the-room-for-merges.md), though the journal said that it did.
- With that mended, hashes of 40 fields still stuck. The ration counts entries. A flush turned each hash's one effect into a delete for every field, which took twenty times the space.

**Fix** The sweep waits for the ration. On full disks a flush stores a deleted hash as one range. `status` blames full disks for a stalled log that may write no heartbeat or has entries yet to apply, and advises more space.

**Test** `Workspace.WhileDeletesWaitSoDoesTheSweepOfExpiredHashes`, `FullDisks.AreFreedOfHashesWhoseFieldsAFlushWouldList` and `ReportTest.BlamesFullDisksForTheStallsThatTheyCause`.

**Wrong guesses** That logs learn of a disk's fullness too late. The first fix of `status` looked only for entries yet to apply, and real processes showed the old words again.

**Cost** On full disks, expired hashes are removed in rounds, each with a compaction. They are hidden on time all the same. RocksDB keeps the ranges in memory until they are compacted.
