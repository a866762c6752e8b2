# 60 KB of SETRANGE took 2.4 GiB, and the node

**Found by** a model testing the clients, and one testing the state engine.

**Showed** Each `SETRANGE` far past a string's end took 16 MiB. A pipeline of 150 blocked the loop until the node was marked down, and a flush of such
rows took gigabytes on both sites.

**Cause** Cause 11: the entry had only the new bytes and their offset, and every limit counts the bytes of entries.

**Fix** The entry carries the padding too, so it is as large as what it adds. For patches that 0.2.0 logged, a read of many rows leaves out those that
would grow by more than 4 MiB in all.

**Test** `Workspace.AnEntryIsAsLargeAsWhatItAddsToAString` and `FlushedRowsTest.FewRowsThatAPatchPadsAreMadeWholeAtOnce`.

**Wrong guesses** Logging the whole string when a patch more than doubles it was the first idea. Sixteen small commands would still have grown a
string to 16 MiB.

**Cost** The zeros compress on disk and on the link, but count towards an entry's 32 MiB, and readers of the log see them in the `setrange` effect.
