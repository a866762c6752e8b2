# Scattered lookups let `HARBOR.LOG` go on across a fork

**Found by** a model reading the [check for a fork](log-read-follows-across-a-fork.md).

**Showed** Over fakes. A connection read an entry, and then looked up 16 or more others that were not adjacent. The log went back and dropped the first.
Reading on from it gave the new history's entries, and no error.

**Cause** A connection kept 32 bounds of the ranges that it had read. A forgotten position counted as never read.

**Fix** It keeps 1,024. A range that is pushed out widens one span for its term. Going on from a position in a span is an error if the log has another term there.

**Test** `ScatteredLookups.DoNotLetAReaderGoOnAcrossAFork`, with one term and with hundreds. It failed before.

**Wrong guesses** That 32 would still do. After a fork, a tester then had 136 of 4,170 valid reads refused.

**Cost** A connection keeps up to 64 KiB for a log, and a span for each term. Past 512 scattered lookups, a fork may also have it refused at a position between two dropped entries that it read.
