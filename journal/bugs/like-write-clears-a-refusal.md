# A like write cleared another's refusal

**Found by** a model reading the fix for [waits behind a refused write](wait-confirms-behind-a-refused-write.md). Tests of sessions over fake logs then showed it and its kin.

**Showed** In `INCR k; INCR k; HARBOR.WAIT k` the first write got `CLUSTERDOWN`, and the wait 1. A library sends that write again unseen, so its caller takes it for confirmed. A wait also confirmed:

- after one retry of two like refusals;
- over a second after the refusal, though it had been held up in the same pipeline, or the refusal's reply had not yet left;
- after `MOVED`, if the log had since come to the node, or only `EXEC` or a read in the transaction had been redirected.

And a wait got `MOVED` behind a `CLUSTERDOWN`, so that a library would send it on ahead of the write.

**Cause** A connection kept one entry for each fingerprint, timed from when the log refused it, and any success erased it. Redirections were kept apart, and only for `WAIT`.

**Fix** It counts refusals, of every kind in one place. A write stands for a retry only if it follows a moment when the client had all of its replies and had begun no request.
The second runs from when the refusal leaves, [while the node awaits input](wait-in-the-socket-forgets-a-refusal.md).

One case cannot be told from a retry: a client that sends the like write after that moment, in a packet of its own, without having looked at the refusal. [A later fix](another-callers-write-clears-a-refusal.md) fails both, after `CLUSTERDOWN` or `READONLY`.

**Test** `RefusedWrite.*`, of which `TheRetryOfAnUnknownScriptMakesUpForItAtOnce` pins what must stay.

**Wrong guesses** Counting alone, which still lets the second `INCR` cancel the first.

**Cost** On a connection that never pauses, waits fail for the whole second after a refusal, even once the retry has succeeded.
