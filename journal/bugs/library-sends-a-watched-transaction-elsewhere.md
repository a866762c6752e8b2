# A library can send a watched transaction where nothing is watched (narrowed)

**Found by** a model testing the clients.

**Showed** ioredis watched and read a balance, learned on another connection that the log had moved, and sent the transaction to the new owner. It
ran, and overdrew the account. It did the same after its connection had been closed.

**Cause** A watch belongs to a connection, as in Redis. ioredis's cluster client keeps no note of watches. It routes each transaction by its newest map, closes its connection to a node that the map no longer has, and sends a transaction again if its connection closes.

**Fix** A watch is *lost* when its log leaves the node, or when its connection breaks before the reply to its `EXEC` has been sent. The node passes it on to the log's owner.
The next live node keeps a copy of each watch, and does that in its place if it is marked down or restarts.
For a minute, each lost watch fails one transaction that watches nothing, writes in its slot, and has its user and host. It is withdrawn if the client ends it on the old connection.
The answer is an error and not nil, since a program that watched nothing would take nil for success.

**Test** `LostWatchesTest.*`, and `test_ioredis_overdraws_no_account_whose_watch_it_has_left_behind`. On 0.4.0 its drain, clean stop, cut and kill each overdraw.
In one run each, 24 ioredis clients made about 8,000 watched increments while four nodes were killed in turn. On 0.4.0, 7 ran unchecked after their key had changed. With the fix none did, and no unwatched client on other keys was refused.

**Wrong guesses** That a client which closes an idle connection has given up its watches. After a drain ioredis does just that, and then sends the transaction.
And that a reset after the reply to `EXEC` means that the reply was lost. A model showed that a pool which resets its connections on purpose then got 20 needless errors in a row.

**Cost** Each `WATCH` causes up to one call between nodes, for which no client waits. After a move or a broken connection, another transaction of that user and host on that slot can get the error in its place. It changes nothing. So can one that follows a client which resets its connection on purpose with a watch in force.

## What is left

**No fix exists where a correct client sends the same bytes.** Redis runs a transaction that watches nothing, so Harbor must too.

- A proxy closes an idle connection cleanly, and the transaction comes on a new one. A program that exits without `UNWATCH`, followed by one that watches nothing, looks the same.
- The reply to `EXEC` is sent, the connection is reset, and the transaction comes again. A library that ends every connection with a reset looks the same.
- The first connection still seems open. Two programs on one host look the same. `OpenBug.ATransactionRunsUncheckedOnAnotherConnectionThanItsWatch` is expected to fail.
- Two callers share a connection, and the first one's `EXEC` ends the second's watch. One caller with two `WATCH`es and two transactions looks the same.
- Another unwatched transaction takes the error. To fail them all would stop a correct client for as long as the late one might still come.

**Open.** A model found that a transaction is not stopped if it watches a second key at the new owner: `OpenBugOfWatches.ASecondWatchHidesALostOne`. Lost watches would have to name their keys, to tell it from one that has started again.
It also found that a watch which is already lost has no copy, so it is forgotten if its node then dies. That has no test.

**Not built.** The new owner hears nothing if the watch's node dies together with the one that has the copy, or before the copy has left. It may hear too late on a slow network, and it hears nothing from the other site or on a branch.
To close those, each `WATCH` and each end of one would have to be an entry of the log, and for a promotion `WATCH` would have to wait for the standby.
A guess from habit, which fails the unwatched transactions of a host that has always watched, would stop programs that mix both kinds.
