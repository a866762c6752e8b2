# A library can send a watched transaction where nothing is watched (narrowed)

**Found by** a model testing the clients.

**Showed** ioredis watched and read a balance, learned on another connection that the log had moved, and sent the transaction to the new owner. It
ran, and overdrew the account. It did the same after its connection had been closed.

**Cause** A watch belongs to a connection, as in Redis. ioredis's cluster client keeps no note of watches. It routes each transaction by its newest map, closes its connection to a node that the map no longer has, and sends a transaction again if its connection closes.

**Fix** A watch is *lost* when its log leaves the node, or when its connection breaks before the reply to its `EXEC` has been sent. The node passes it on to the log's owner.
The next live node keeps a copy of each watch, and does that in its place if it is marked down or restarts. `WATCH` is answered once that copy is kept, and watches that are lost already are copied too.
For a minute, a lost watch stops a transaction that writes in its slot, has its user and host, and does not watch all of its keys. It is withdrawn if the client ends it on the old connection.
If that watches nothing, the answer is an error, since such a program would take nil for success.

At first only a transaction that watched nothing was stopped. So a second `WATCH` at the new owner hid the lost one, and ioredis ran 96 transactions unchecked in 90 s of faults. A lost watch now has the hashes of its keys.
Transactions are of four kinds: they name a watched key or not, and they watch something or not. It stops one of each, so that another kind cannot take the error.

We had also argued that three cases have the bytes of a correct client. A model that reviewed this showed that a rare error breaks no promise.

- **A reset follows the reply to `EXEC`.** That now stops one unwatched transaction a minute with the very same commands.
- **The connection is closed cleanly.** The next transaction on that key from a later connection adopts the watch, and is stopped if the key has changed.
  Programs often end without `UNWATCH`, and redis-py sends every pipeline as a transaction. So a node learns each host's *shapes*, which are a transaction's first four command names. A shape that has come with no watch to adopt is never stopped. On a key with several such watches, a shape is stopped once, or 64 times an hour if it has also come watched.

A tester then gave correct programs up to 50 needless errors in a row, one for each watch. Those are now bounded, or need a key that the transaction uses without watching it.
We also let a watch be adopted if its connection had only been silent for a second. A worker that merely thought for that long then failed a stranger's transaction, with no fault at all, so we took that out.

**Test** `LostWatchesTest.*`, `StrayWatchesTest.*`, `WatchCopiesTest.*`, and `test_ioredis_overdraws_no_account_whose_watch_it_has_left_behind`. On 0.4.0 its drain, clean stop, cut and kill each overdraw.
In one run each, 24 ioredis clients made about 8,000 watched increments while four nodes were killed in turn. On 0.4.0, 7 ran unchecked after their key had changed. With the fix none did, and no unwatched client on other keys was refused.

**Wrong guesses** That a client which closes an idle connection has given up its watches. After a drain ioredis does just that, and then sends the transaction.
And that a reset after the reply to `EXEC` means that the reply was lost. A model showed that a pool which resets its connections on purpose then got 20 needless errors in a row.

**Cost** Each `WATCH` causes up to one call between nodes, and waits for it. If the next node falls silent, the first ones wait half a second. After a move or a broken connection, another transaction of that user and host on that slot can get the error in its place. It changes nothing. So can one that follows a client which resets its connection on purpose with a watch in force.

## What is left

**No fix exists where a correct client sends the same bytes again and again.** To stop those would stop that client for good.

- Two callers share a connection, and the first one's `EXEC` ends the second's watch. One caller with two `WATCH`es and two transactions looks the same. `StatedLimit.AnotherCallersExecEndsAWatchOnASharedConnection` is expected to fail.
- The first connection still seems open. Two programs on one host look the same. `StatedLimit.ATransactionRunsUncheckedWhileItsWatchsConnectionSeemsOpen` is expected to fail.
- The connection is closed cleanly, and its host also sends that shape unwatched.
- Another transaction of the same kind takes the error, or the transaction watches the lost keys again but does not read them again.

**Not built.** The new owner hears nothing if the watch's node dies while the one that keeps its copy is dead or silent. It may hear too late on a slow network, and it hears nothing from the other site. A watch that was closed cleanly does not follow a later move.
To close those, each `WATCH` and each end of one would have to be an entry of the log, and for a promotion `WATCH` would have to wait for the standby. `OpenBug.ALostWatchDoesNotFollowASwitchover` is expected to fail.
