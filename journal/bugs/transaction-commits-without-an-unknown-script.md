# A transaction committed without a script that its node did not know

**Found by** a model looking for other ways in which a transaction loses its script.

**Showed** `MULTI`, `INCR`, `EVALSHA`, `EXEC` answered `[1, NOSCRIPT]`. Redis does the same, but here any handoff can bring a sound transaction to a node without its script.

**Cause** `NOSCRIPT` was the error of one command.

**Fix** It fails the whole transaction.

**Test** `ScriptsTest.NorDoesOneWhoseScriptTheNodeDoesNotKnow` and `ScriptsTest.ATransactionIsNotTornByOthersScriptsPushingOutItsOwn`.

**Wrong guesses** That Redis's reply, which 0.2.0 promised, could be restored. It was tried. A connection loaded a script that credits, and queued a debit and that script.
Other scripts then pushed it out of the node's 16 MiB, and `EXEC` answered `[-1, NOSCRIPT]`: a debit without its credit. Redis 7.0 keeps a loaded script until it is flushed,
so there that client is correct, and its transaction runs whole. Here a client can do nothing to prevent it, so a forgotten script counts as a limit, which fails the whole transaction.

**Cost** One more difference from Redis.
