# A transaction that spanned a promotion committed without its script

**Found by** a model testing the clients.

**Showed** A script that debits was queued on a standby, and a credit after the switchover. `EXEC` answered `[READONLY, 10]`. One packet did the same while the log was
between owners. And a wait behind such a script confirmed, though a library might yet send the script again.

**Cause** A script that arrives at a standby is made a read. Its `READONLY` was an error of that script alone, and was not remembered as a refused write.

**Fix** That `READONLY` cannot be caught, fails the whole transaction, and counts as a refused write.

**Test** `ScriptsTest.ATransactionThatSpansAPromotionDoesNotCommitWithoutIt`, `ScriptsTest.NorDoesOneThatIsHeldThroughAPromotion`, `RefusedWrite.MayBeAScriptThatAStandbyRefused`.

**Wrong guesses** None.

**Cost** On a standby, `redis.pcall` no longer returns from a write.
