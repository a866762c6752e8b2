# Each change stored the whole list of tables

**Found by** a model checking what Harbor assumes of RocksDB.

**Showed** Past about 2,000 tables in a log, or 130 with keys of 1 KiB, every flush and compaction wrote the whole list to the directory, until the next handoff.
With 60 tables and keys of 20 KiB, it was stored 305 times.

**Cause** RocksDB starts a new manifest once the last has passed a limit, counts the opening list against that, and in 7.8 cannot change the limit while it is open.

**Fix** When RocksDB starts a new manifest, Harbor adds only its changes to the stored one, until starting afresh would save a third. The same run stored the list 22 times.
What is stored is the manifest that RocksDB would have written without a limit.

**Test** `RocksTest.AListOfTablesThatOutgrowsItsLimitIsNotStoredAtEachChange`. `StoredManifest.*` compares the bytes with RocksDB's own.

**Wrong guesses** None tried. A large limit would make every takeover longer, and opening RocksDB again would fail the reads in flight.

**Cost** RocksDB still writes the list in memory at each such change. Harbor now knows that a manifest opens with two records, as 7.8.3's source has it; if the first is another kind, it stores the whole manifest.
