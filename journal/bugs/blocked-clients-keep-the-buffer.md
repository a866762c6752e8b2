# Blocked clients kept the node's buffer

**Found by** a model testing commands.

**Showed** 671 callers each pipelined a push of 200 kB and a `BLPOP`. The node then answered no request or reply above a connection's allowance, so the worker could not pop, and nobody woke.

**Cause** A blocked command kept the whole list of requests that it had arrived in. Nothing bounded what sleepers held together, and one of them had the only overdraft.

**Fix** A command that may block gets a list of its own. If it and the input behind it exceed the connection's allowance while half of the buffer is in use, it is answered with an error. Waits for a peer have the same half.

**Test** `BlockingOnASmallNodeTest.AWaiterKeepsNothingOfTheRequestsBeforeIt` and `LargeWaitersGetHalfOfTheBufferAndThenAnError`.

**Cost** One more job for a blocking command that is pipelined behind others.
