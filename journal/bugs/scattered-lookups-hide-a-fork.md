# Scattered lookups let `HARBOR.LOG` go on across a fork

**Found by** a model reading the [check for a fork](log-read-follows-across-a-fork.md).

**Showed** Over fakes. A connection read an entry, and then looked up 16 or more others that were not adjacent. The log went back and dropped the first.
Reading on from it gave the new history's entries, and no error.

**Cause** A connection keeps 32 bounds of the ranges that it has read. A forgotten position counted as never read.

**Fix** A range that is pushed out widens one span for its term. Going on from a position in a span is an error if the log has another term there.

**Test** `ScatteredLookups.DoNotLetAReaderGoOnAcrossAFork`, with one term and with hundreds. It failed before.

**Wrong guesses** None.

**Cost** A connection keeps a span for each term that it has read. After a fork it may also be refused at a dropped position that lies between two that it read.
