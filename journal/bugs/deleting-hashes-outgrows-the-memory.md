# Deleting hashes outgrew the memory

**Found by** a model testing the state engine.

**Showed** With 128 MiB, deleting 5,000 hashes of 250 long fields took 437 MiB.

**Cause** Cause 11: the buffer counted a deleted hash as 1 KiB, and the flush turned it into up to 64 KiB of deletes, in a table that stays in memory.

**Fix** A flush lists only as many bytes as the buffer counted, plus 1 MiB. Further hashes get a range delete.

**Test** `FlushedRowsTest.DeletedHashesBecomeFewMoreBytesThanTheBufferCountedForThem`.

**Wrong guesses** None.

**Cost** More range deletes under such a load, which RocksDB keeps in memory until they are compacted.
