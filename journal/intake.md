# Pushing back at intake

**Problem.** Offered more than they could carry, healthy nodes were marked down or shunned, and clients were left with unknown outcomes.

**Method.** `bench/targets.py overload --scale 0.25 --seconds 10`: 5 + 18 nodes and their clients on 5 cores of a shared machine, at a load average of 50 to 110.
So rates swing by a third between runs. *Capped* runs are in a network namespace whose loopback has an MTU of 9,000 and `tc tbf rate 200mbit latency 100ms`, which all traffic shares.

| Build | Network | Done, % of the peak | False deaths | Shunned | Unknown outcomes |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | Free | 90 | 0 | | 0 |
| 0.1.0 | Capped | 78 | 2 | | 295,535 |
| Before (8c7ad7a) | Free | 108, 100, 113 | 0 | 3, 1, 0 | 169,469, 0, 0 |
| Before | Capped | 93 | 0 | 0 | 0 |
| A window, and no shunning on a saturated primary (7b64a1a, ef74385) | Free | 79, 100, 111 | 0 | 0 | 0 |
| The same | Capped | 92 | 0 | 0 | 0 |
| A narrow first window (67cbae0) | Free | 74 | 1 | 6, all on DR | 0 |
| The same | Capped | 89 | 0 | 0 | 0 |
| **A standby can be saturated too** (c860578) | Free | 95, 115, 101 | 0 | 0 | 0 |
| At 00022a1, with the writes read back | Free | 118 | 0 | 0 | 0 |
| The same | Capped | 73 | 0 | 0 | 0 |

The capped network's share fell from 93 to 73% over these builds, one run each. We did not find the cause. Only the runs at 67cbae0 and 00022a1 on the free network, and the last capped one, were read back.

## Causes

| Seen | Cause | Cure |
| --- | --- | --- |
| Commits took 5 s at p99 on the capped network | Each connection could queue 8 MiB, at any rate | Each has a `FlowWindow`, which settles at half a second of work. By itself that made it 1 s. |
| Unknown outcomes with no death | A busy node was shunned. Its handoff took 360 ms, and the client gave up a silent connection to a former owner. | A fellow with a backlog counts as 100 ms late, so only a very slow node stands out. |
| A standby's owners were shunned, and one marked down after 300 ms | Its backlog waits at the source, and most fellows were idle holders | Lag counts as a backlog there. Fellows are owners. A saturated node says so in its pings' answers, and gets the whole silence limit. |
| Deaths right after "Connection timed out" | One broken connection failed several pings, which counted as two refusals | Only a ping sent after the first refusal can be the second. |

The price: a saturated node that really goes silent is marked down after 1.5 s, as in 0.1.0, and one that is less than 300 to 500 ms late is not shunned.

## Many connections

A promoted standby on the capped network was offered twice its peak of `SET NX`, while one more client sent `INCR`s one at a time. Each figure is one run.

| Connections a log | Build | Done, % | Deaths | Unknown outcomes | Slowest `INCR`, s |
| --- | --- | --- | --- | --- | --- |
| 4 | Before | 68 | 0 | 0 | 3.7 |
| 4 | 67cbae0 | 46, 72 | 0 | 0 | 0.8, 1.3 |
| 64 | Before | 0 | 1 | 927,558 | 14 |
| 64 | Windows that start at 256 KiB (ef74385) | 0 | 5 | 570,299 | 15 |
| 64 | **They start at 8 KiB, and the cure for refusals** (67cbae0) | 54, 50 | 0 | 0 | 2.4, 2.1 |
| 64 | 00022a1, for 20 s and not 8 | 86 | 0 | 0 | 1.9 |

**Wrong guess:** that a first window of 256 KiB was small. 320 of them are 3 s of that network, and the clients' packets pushed out the nodes'.
The last row's two changes went in together, so their shares are not known. Windows never hold a node below 256 KiB, or commits that are slow at any size would go nearly empty.

**This misses 90%.** The peak was taken on an empty store; taken again afterwards it was 75 and 84% of that. With 64 connections the first two of the 8 seconds go to filling 36 MB of the kernel's
receive buffers. A small `SO_RCVBUF` would cure that, but would stop the kernel from widening it for large values. We did not try it.

**What the window costs** a busy log: nothing that we could measure. `bench/targets.py rate`, alternately with the window fixed at 8 MiB, in thousands a second:

| In flight | Window | Fixed |
| --- | --- | --- |
| 2,048 | 475, 455 | 416, 393 |
| 16,000 | 580, 516 | 548, 408 |

## A million arguments

32 clients each sent one `DEL` of absent keys to a node of 256 MiB, beside five clients with small commands. One run each.

| | Before | After (7b64a1a) |
| --- | ---: | ---: |
| A million keys: slowest `GET` of 200 KB, s | 10.7 | 0.18 |
| Slowest `SET` of 200 KB; slowest `INCR`, s | 10.7; 3.0 | 2.4; 2.4 |
| 300,000 keys: slowest `INCR`, s | 3.5 | 0.8 |
| A million empty keys: peak, MiB | 251 | 183 |
| A million keys of 27 bytes: peak, MiB | 265 | Under 256, as a test checks |

- An argument takes 24 bytes besides its text, which were not counted, and only one large argument waited for room. Now a whole request does, at a size estimated from its first 16 KiB.
- A reply over 16 KiB stood in the line of large requests, and asked for 64 MiB. Now it asks for twice what it lacked, and whatever is under 1 MiB has a reserve of a sixteenth.
- Such commands write nothing, so one batch ran them all. A batch now ends after 32,768 arguments.
- **What failed:** with only those cures the `INCR` beside 300,000 keys waited 8 s. We think the rows fetched ahead for the `DEL`s took all room. Very long commands now fetch none ahead, which cured it.
- **A bug of ours:** a connection whose window was full kept the buffers of its last request. With a `PING` behind each `DEL` the peak was 332 MiB, until 00022a1.

A write still waits for the one `DEL` that is running on its log, since that is atomic.
