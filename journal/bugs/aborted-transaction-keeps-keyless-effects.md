# An aborted transaction kept the effects of commands without keys

**Found by** a model testing the clients.

**Showed** `SCRIPT FLUSH`, `CLIENT KILL` and `CLIENT SETNAME` stood after `EXECABORT` or `DISCARD`.

**Cause** They ran as they were queued.

**Fix** They run at `EXEC`. A transaction with keys can still fail after that, so those that change something are refused in one. `SCRIPT LOAD` is
allowed, since it only fills a cache that any `EVAL` fills too.

**Test** `AbortedMultiTest.ChangesNothing`.

**Wrong guesses** None.

**Cost** Such a mixed transaction now gets `EXECABORT`.
