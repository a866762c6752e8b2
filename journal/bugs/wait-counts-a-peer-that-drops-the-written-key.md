# WAIT counted a filtered peer that drops the key just written

**Found by** a model testing the clients.

**Showed** A peer kept `pay:`. redis-py's cluster client wrote `pay:1` through one node and `order:0` through another. `WAIT` went to the first, and answered 1.

**Cause** `WAIT` covers other connections' writes, but judged a filter by its own connection's keys.

**Fix** `WAIT` and `WAITAOF` count only peers that keep every key. Connections no longer remember their keys.

**Test** `WaitTest.CountsNoFilteredPeerSinceAnotherConnectionMayHaveMadeTheWrite`, `WaitTest.CountsNoPeerWhoseCopyOfAnotherNodesLogIsFiltered`.

**Wrong guesses** The old rule could stay for a node that has all logs, but a pool sends the write and the wait on different connections there too.

**Cost** An application whose only peer is filtered must use `HARBOR.WAIT`: its `WAIT` answers 0 at the timeout.
