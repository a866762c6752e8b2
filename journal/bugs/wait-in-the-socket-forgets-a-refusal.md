# A wait at the end of a long batch forgot a refusal

**Found by** a model testing the clients.

**Showed** node-redis sent an unknown script, 15,000 writes and `HARBOR.WAIT` in one tick. The node read the wait 2 s later and answered 1, while the library's `EVAL` was still behind it.

**Cause** A refusal was remembered for a second by the clock, however long the wait had stayed in the socket.

**Fix** Only the time in which the node awaits a new request counts.

**Test** `RefusedWrite.FailsAWaitThatStaysInTheSocketForSeconds`.

**Wrong guesses** Timing a wait from when its bytes were read covers only what is already in the node.

**Cost** A connection that keeps the node behind with its input fails its waits for longer after a refusal.
