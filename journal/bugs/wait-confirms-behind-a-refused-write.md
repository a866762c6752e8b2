# A wait confirmed a write that a library then sent again

**Found by** a model testing the clients.

**Showed** ioredis pipelined `SET` and `HARBOR.WAIT`. The `SET` got `CLUSTERDOWN` and the wait 1. The library retried the `SET` unseen, so its caller
got OK and 1 for a write that DR never had.

**Cause** A wait let the connection's earlier commands be answered, however they were.

**Fix** It is an error if one of those writes was refused, or the connection's last write to the log was. Libraries do not retry that error.

**Test** `WaitTest.NoWaitConfirmsBehindARefusedWrite`.

**Wrong guesses** The first form missed `NOSCRIPT`, after which libraries also send the write again. A second tester showed that with node-redis.

**Cost** A pool's connection whose last write was refused fails one wait, even if the write has since succeeded on another.
