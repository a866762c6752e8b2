# Replies that mislead libraries, and waits that overlap

Each case was reproduced on a12d0b9; `tests/processes/test_replies.py` has them. The fixes are in 4223a74 and the commits around it.

## WATCH

ioredis resends a transaction on `MOVED` or `CLUSTERDOWN`, without its `WATCH`. Answering nil from `EXEC` mends the reported order: watch, read, move,
transaction. It leaves another: watch, move, read. The read's `MOVED` updates the library's slot map, and the transaction goes straight to the new owner.

| Answer to that read | Result |
| --- | --- |
| `MOVED` | The transaction runs unwatched. |
| `TRYAGAIN` until the watch ends | Safe, but ioredis sends `UNWATCH` to any node, so a forgotten watch would block the key on that connection for good. |
| One plain error, then `MOVED` | Chosen. The caller sees it and starts again. A forgotten watch costs one error. |

A library that learns of the move on another connection, or resends after a reconnect, is beyond a server's reach.

## WAIT

Covering all of the node's logs is not enough: until their next heartbeat, idle logs are covered by a peer that was cut off a moment ago.
Asking for more only on a connection that never wrote was a wrong guess, since a cluster client has written on all of its connections. So a peer counts only
on a receipt from after the call. If one already covers everything, a log's heartbeat is brought forward, which costs one round trip.
Asking every node would cover a write made elsewhere too, but costs 400 calls for each `WAIT`, and `HARBOR.WAIT` does that job with one.

The filter that counts is the one of the peer's copy. After `peer set --all-keys` the settings say "everything" while the copy still drops keys.

## SCAN

The refusal is a plain `ERR`. Holding the call, or `TRYAGAIN`, would let the client go on with that node after the log had gone to one that it had finished.
Clients that started again with a new map still missed keys, when the move fell between reading the map and the first call. So a node also refuses for a second after it loses a log.
With new redis-py clients scanning back to back through 8 restarts, each pausing 20 ms after reading its map, 8 of 286 finished scans missed keys without that second, and 0 of 148 with it.
No rule on one node can see a move that begins and ends between two calls, or a client's stale list of nodes: a redis-py client that
started again after the refusal, without knowing of the returned node, found 397 of 500 keys. So `HARBOR.SCAN` goes by log, not by node, and its cursor holds the whole place.
The cursor begins with a hash tag, so that stock clients route it and no node forwards anything.

## Overlapping waits

A wait takes a place in the order of replies, lets the connection's earlier requests finish, and runs beside later ones.

| One connection, 40 ms link | a12d0b9 | 4223a74 |
| --- | --- | --- |
| 200 pipelined pairs of `SET` and `HARBOR.WAIT`, 3 runs | 10.0 to 10.3 s | 0.059 to 0.069 s |
| The same with `WAIT` | 10.1 s | 0.061 s |
| 20 timeouts of 0.5 s | 10.07 s | 0.50 s |
| Confirmed payments a second, 1 in flight | 20 | 21 |
| 100 in flight | 20 | 1,573 |
| 1,000 in flight | 20 | 11,233 |

`harbor up --dr 14` and a Python client shared 3 cores of a machine with a load of 50. The new build was at `-O1`. Each rate is one run of 3 s.
A payment is `MULTI`, `SET`, `DECRBY`, `EXEC` and `HARBOR.WAIT`.

Replies behind a wait may be held for as long as the link is cut. If they could fill the node's buffer, other clients' writes would wait on DR.
So a connection with a pending wait takes requests only while half of the buffer is free, and is closed like any other that holds memory while others wait for it.
