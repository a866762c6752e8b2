# Of several waits on an older connection, only the first was refused

**Found by** a model testing the waits.

**Showed** After a rejoin had dropped three debits, their client sent three waits. It got `UNBLOCKED`, 1 and 1.

**Cause** The first wait closed the connection, and ioredis sent the unanswered ones again, unseen, on a new one.

**Fix** The connection goes on answering, with `UNBLOCKED` for each wait, until the node has awaited its input for a second. A wait that is sent later may still reach a new connection, where the client must read the key first.

**Test** `DroppedWrites.ARejoinEndsTheWaitsOfAConnectionThatUsedNoKey`.

**Wrong guesses** None.

**Cost** Such a connection's waits fail for a second, and not once.
