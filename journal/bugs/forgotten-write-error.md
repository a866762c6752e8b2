# A write error that Linux forgot lost appends silently

**Found by** a model reading the known issues.

**Showed** Only in simulation: a copy's writeback failed, its sync succeeded, and the journal was reused.

**Cause** A file was closed between its write and its sync. Linux may evict such a file, and its error with it.

**Fix** Files stay open until they are synced. Beyond 256 of them, the journal is written into the copies again before it is reused.

**Test** `FaultyDisk.AWriteThatTheSystemLosesIsMadeAgainBeforeTheJournalIsReused`.

**Wrong guesses** None.

**Cost** Up to 256 descriptors. A node with more open copies than that syncs each twice in a lap.
