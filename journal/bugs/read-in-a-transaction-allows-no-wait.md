# After a promotion, a read inside MULTI did not allow a wait for a missing key

**Found by** a model testing the second round of fixes.

**Showed** `MULTI`, `GET k`, `EXEC`, `HARBOR.WAIT k` was an error on every try, which told the client to read the key. redis-py sends its pipelines
so.

**Cause** A [new fix](wait-confirms-a-dropped-write.md) noted no queued key, since a transaction may never run.

**Fix** `EXEC` notes its keys, unless a watch may abort it. `WATCH` notes its own.

**Test** `WaitTest.AfterAPromotionAMissingKeyMayBeADroppedWrite`.

**Wrong guesses** None.

**Cost** None.
