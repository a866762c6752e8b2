# `verify` names keys of half a seed

**Found by** a model testing the operator's verbs.

**Showed** as a report that keys differ, just after `rejoin --reseed`.

**Cause** Cause 3: the log was checked to be whole while it was still empty, before the waits.

**Fix** The pinned snapshot itself is checked.

**Test** `QuickSeed.IsNotComparedThoughItBeganAfterTheRequest`.

**Wrong guesses** None.

**Cost** None.
