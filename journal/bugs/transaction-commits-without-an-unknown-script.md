# A transaction committed without a script that its node did not know

**Found by** a model looking for other ways in which a transaction loses its script.

**Showed** `MULTI`, `INCR`, `EVALSHA`, `EXEC` answered `[1, NOSCRIPT]`. Redis does the same, but here any handoff can bring a sound transaction to a node without its script.

**Cause** `NOSCRIPT` was the error of one command.

**Fix** It fails the whole transaction.

**Test** `ScriptsTest.NorDoesOneWhoseScriptTheNodeDoesNotKnow`.

**Wrong guesses** None.

**Cost** One more difference from Redis.
