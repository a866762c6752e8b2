# How many streams, and where

**Problem.** A standby had one landing stream for each 16 logs, and a log's number chose its two. With 4,096 logs that makes 256 streams, and a node's ten logs use ten of them, so nothing is shared.
A primary needed streams too. A study put a commit at 900 µs. With a 2 ms tick and 2 million writes a second, it estimated 90 µs a write for 400 streams, 18 for 80, and 4.5 for 20. It left out the hop to a shared stream.

## Both placements

One build (25510fa4, with streams on) on an idle 32-core machine. `log.own_stream_rate` forced each placement. `bench/targets.py ROW --seconds 20 --fill 0.1`, one run each.

| Row | Requests a second, on a node | Shared: primary's µs a write; write p50 and p99, ms | A stream for each node |
| --- | ---: | --- | --- |
| `mixed`: 32 nodes and logs | 5,000 | 51.7; 8.5, 21.5 | 64.2; 8.8, 24.3 |
| `logs`: 320 logs, while the one disk stalled | 5,000 | 92; 34, 215 | 102; 39, 274 |
| `busy`: 4 nodes, 40 logs, blind | 50,000 | 12.6; 8.3, 22.8 | 14.6; 7.6, 21.3 |
| `stutter`: 20 nodes, a tenth stuttering (398197e8, 8 s) | 5,000 | 37.1; 7.7, 14.7 | 47.3; 7.6, 47.6 |

In the last row the shared run followed the other faults' runs, and the other was on a fresh pair.
Sharing took less CPU at both rates. The hop cost 0.8 ms at most. So the reason for a node's own stream is the lander's one thread, and not the hop.
One lander carried four busy nodes, about 26 MB a second, with no harm. Sixteen such nodes would not fit on the test machine, so where a lander saturates was not measured.

## The rule

| Question | Chosen | What lost |
| --- | --- | --- |
| How many are shared? | One for each 16 nodes that have logs. A standby counts two sources for each of its nodes. | Counting logs. Counting bytes needs a sum over the site, and would move many grants at each change. |
| Which two? | Each sender ranks them by a hash. In a small site all have the same first choice, so only one stream commits. | A remainder of the id: growth would change nearly all grants. |
| When is a node busy? | After 3 s above 3 MiB a second, until 10 s below half of that. A shared stream then gets about twice the measured load at most. | |
| Who knows? | A flag in the node's record in etcd, so that every node makes the same plan. It is only a hint. | A node claiming a stream for itself: two would race for one, and none would give it back. |
| What becomes of an unused stream? | It stays, and the next busy node takes it over. It commits nothing. | Deleting it: a closed log's grant may still name it. |
| How does `recover` find them? | It looks for two more than there are logs, and 1,024 at most. That covers earlier releases' too. | Recording the count, which a restored etcd could have too low. |

**The invariant** is unchanged: a log relies only on the streams that its grant names. But nobody can now work out those from a log's number.
So a log or stream that has lost data tells every stream, and each lander voids the grants that name it.

**Wrong guess.** That at 50,000 a second a node's own stream would be the cheaper. Commits still cost more than copying the bytes once more.

**Not done.** A standby has only shared streams. Its landers take up to 1 MiB a second from each log, so with ten logs a source they can fill before the other nodes do. Batches then go to the logs' owners.
