# A wait confirmed a write that a library then sent again

**Found by** a model testing the clients.

**Showed** ioredis pipelined `SET` and `HARBOR.WAIT`. The `SET` got `CLUSTERDOWN` and the wait 1. The library retried the `SET` unseen, so its caller
got OK and 1 for a write that DR never had.

**Cause** A wait let the connection's earlier commands be answered, however they were.

**Fix** A connection remembers its refused writes, until the same ones succeed. A wait that arrives before such a refusal, or within a second
after it, is an error, which libraries do not retry.

A script that declares no keys cannot write, so its `NOSCRIPT` fails no wait.

**Test** `WaitTest.NoWaitConfirmsBehindARefusedWrite`, `WaitTest.OnlyTheSameWriteMakesUpForARefusedOne`.

**Wrong guesses** The first form kept one flag, which the first wait cleared, and missed `NOSCRIPT`, after which libraries also send the write again.
A second tester got round both. The next form remembered keys, and a third got round that with another write of the same key.

**Cost** A pool's connection fails its waits for a second after a refusal, even if the write has since succeeded on another, or with other arguments.
