# Less CPU at 5,000 writes a second

**Problem.** On 32 + 16 nodes at 160,000 writes a second, a mirrored write cost 89 µs, against an aim of 32 at no worse write p99 than 0.1.0's.
One commit costs its three or four nodes 500 to 700 µs whatever its size, so what counts is how many there are.

**Result: 1.7 times less CPU, not 2.5, and write p99 is about 2 ms worse.** `bench/targets.py cpu --seconds 12 --fill 0.05 --no-check` on an idle 32-core machine,
three runs each. The second row had 10 s, on another such machine, and the others ran in turns.

| | Primary µs | DR µs | Both | Write p99, ms | One log at 5,000 a second: p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.1.0 (a12d0b9) | 59 to 64 | 22 to 23 | 81 to 86 | 12 to 15 | 2.3 to 2.9 |
| **Ticks of 2 to 8 ms** | 36 to 37 | 13 to 14 | 48 to 51 | 13 to 17 | 4.2 (one run) |
| Ticks of 2.8 to 11.2 ms, before shared syncs (089cebc) | 29 to 31 | 13 to 14 | 41 to 45 | 19 to 20 | 4.7 to 5.1 |
| [The floor](roofline.md) | 9 | 3.3 | 12 | | |

The longer ticks are `log.commit_interval = "700us"`. They lost because they break both bounds on latency.

## What each change gave

| Change | By itself |
| --- | --- |
| The tick stretches to four times the median commit | 8 + 16 nodes: the primary took 58 µs at 450 commits a second for each log, and 28 at 146. |
| [A direct journal, and tails](direct-journal.md) | 4 µs on the primary and 8 on DR, at that scale. |
| A connection whose last write awaits the tick is not read until then | At a 12.8 ms tick, reading and parsing fell from 5.5 to 2.5 µs. |
| `3x` sends the fourth copy only when a commit is late | 37.9 to 33.6 µs, with write p99 18.9 and 17.7 ms. One run each. Not timed under stalls. |
| A lander awaits the logs that are due, for up to 3 ms | DR's commits fell from 290 to 165 a second. |
| The journal does the same, for up to 1 ms | No CPU. Write p99 was 13.4 to 16.9 ms, against 19.7 to 21.0 in turns. |
| A quiet sink stores at every fourth collection. A lone run ships as stored. Fewer timers ring. | Not timed alone. |

Clients that await their replies keep the shortest tick, since a longer one would only lower their rate. They are known by sending nothing during three commits in a row.
Logs whose jobs fetch rows stretch to 2 ms at most, so payments gain less CPU than blind writes do.

## Where the rest goes

| µs a write | |
| ---: | --- |
| About 13 | The primary's commits, 125 a second for each log |
| About 20 | Its work for each write (zstd is 3.5), shipping, the benchmark's own probes, and upkeep |
| 11 | DR's nodes. Two landers commit 67 times a second each, to 16 holders. The estimate of 6 had one stream, 14 holders, and no second store by the logs' owners. |
| 6 | etcd's six members, mostly for 50 marks a second on each site. That does not grow with the cluster. |

The profile is now flat: switching tasks is 11%, and no other function reaches 3%. Each wake-up starts on cold caches.

| Not taken | Why |
| --- | --- |
| No re-arming of epoll | 1% of the CPU, and Asio has no public way to do it without a buffer for each connection. |
| One message to a holder for all logs | Calls of one turn already share a packet, and here each node owns one log. |
| `GOMAXPROCS=2` and rarer backend commits for etcd | A fifth of its CPU, or 1 µs, for a slower etcd when 1,000 nodes start. |
| Ticks by the cluster's clock | It agrees only to about a millisecond. So on separate machines logs share a holder's sync only by chance. |

## One busy log

`bench/targets.py rate --no-check`, two runs of 4 and 5 s on the idle machine. Harbor has one connection, and the peers 32, with as many writes in flight in all.

| In flight | Harbor | Valkey | Unsynced Kvrocks |
| ---: | ---: | ---: | ---: |
| 2,048 | 381,000; 402,000 | 286,000; 306,000 | 161,000; 167,000 |
| 16,000 | 651,000; 660,000 | 289,000; 296,000 | 158,000; 138,000 |

On eight shared cores, 16,000 in flight gave 523,000 to 577,000, against 614,000 to 653,000 for 0.1.0. The two were not compared on the idle machine.

**Wrong guess:** that the disk path was the main cost. Making it cheaper only made commits more frequent, until the tick followed.
