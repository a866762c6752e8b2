# A wait for very many keys stalled a node

**Found by** a model testing real processes.

**Showed** One `XREAD BLOCK` with 500,000 keys got its node marked down.

**Cause** The node's loop joined the line of every key in one step.

**Fix** A command may wait for 16,384 keys at most.

**Test** `BlockingTest.ACommandWaitsForALimitedNumberOfKeys`.

**Cost** One with more keys gets an error where it would have waited.
