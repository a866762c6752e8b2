# On a site with too few cores, excess writes wait in their clients (open)

**Found by** a model running the site at full size. A promoted standby had a write p99 of 19 s.

**Showed** A standby of 14 nodes and 4 logs was bound to one core, and promoted under load. Each load below ran once for 20 s, on a shared machine. A further client sent one `INCR` at a time.

| Load | Its writes a second | Its p50 and p99 | The other client's p50 and longest |
| --- | ---: | ---: | ---: |
| 100,000 a second on 4 connections | 21,000 | 31 and 63 s | 0.17 and 0.42 s |
| 4,000 connections, each with one request in flight | 10,000 | 0.36 and 0.79 s | 0.41 and 1.1 s |
| 4,000 connections, each with 100 | 25,000 | 15 and 21 s | 1.2 and 1.7 s |

No write was refused, and no answer was wrong.

**Cause** A node reads about half a second of work from each connection. So the long wait is not in the node. It is in the socket and the queue of the client that sends too much, behind that client's own earlier writes.

**Tried** A prototype refused a connection's writes at once while its socket had had unread input for over 2 s. Fourteen nodes with one log were bound to one core of a shared machine. One connection sent `SET`s of 200 bytes. Each cell is one run, or two.

| Load | As released | With the refusal |
| --- | --- | --- |
| 300,000 a second for 10 s | p99 of 49 s | p99 of 5.2 s, and 52% refused |
| 5,000 a second | None refused | None refused |
| The same for 10 s, with all nodes paused for 2.5 s | None refused | **28 and 25% refused** |
| 600,000 through `redis-cli --pipe` | None refused | **23 and 12% refused** |

So it shortens the wait, but refuses loads that the site can carry, and it was not kept. A longer patience would spare that pause, but not a longer bulk load.

**Why no rule can work** Take a bulk load that sends as fast as its socket allows, and a service that is offered more than the site can do. Once their sockets are full, both send the same bytes at the same times. The node cannot see when a request fell due.
So any rule that refuses the service's writes refuses the bulk load's too, and tools such as `redis-cli --pipe` do not send those again. These other rules were considered, by reasoning only:

- The time that a request waits in the node. That was under 2 s above, so it would refuse nothing. A bulk load of the largest values waits longer.
- Reading ahead, to see at what rate requests really come. A bulk load from a program that makes its rows at that rate sends the same.
- Whether the node lacks cores. A bulk load makes it lack them.
- Whether the connection used to keep up. After a promotion all connections are new.

Only the client knows its deadline. One that limits its requests in flight, and fails the rest itself, gets the second row.

**Test** `OpenBugOfOverload.WritesBeyondALogsRateWaitAndAreNotRefused`, which is expected to fail.
