# Bytes, waits and takeovers where round trips are dear

**Problem.** [At a tenth of the size](fleet-runs.md), 0772e317 had a write p50 of 50 ms, though a stream's trip took 21. A host received 1.7 KB for each request of 240 bytes, and takeovers took 120 to 350 ms.

**Result: the bytes and the wait are explained, but the write latency is no lower.** Cold reads and takeovers move fewer bytes.

**Method.** Ten primary nodes in a network namespace, whose packets each took 1 or 1.5 ms plus a random 1 ms on average, on a busy machine. Calls now count their bytes by method.
With two logs at 5,000 mixed requests a second, this gave the same figures as the machines: a commit of 10.5 ms, a trip of 20, and a write p50 of 50 to 52.

## The bytes

| Bytes for each request | What they are |
| ---: | --- |
| 240 | The client's request |
| 720 to 940 | Blocks. An entry of about 65 compressed bytes goes to five other holders of the stream, later to five of its log, and then into tables. |
| 65 | The hop to the lander. With 410 logs on separate machines it was 180. |
| About 600, by arithmetic | Cold reads, if every payment misses the cache. A block came as one or two whole cells of 4 KiB. |

| Change | By itself |
| --- | --- |
| The holder checks the cells, and sends only the block | The bytes of cold reads for each call fell from 9 to 12 KB to 3.6 to 4.4. The reader still checks the block's own checksum. |
| Hedges outside the budget wait for eight times the usual reply, if that is over 100 ms | On an overloaded network, single reads fell from 39 to 2 for each 1,000 requests. One run each; neither kept up, and the new one had the worse latency and more table writes. On `rs(10,4)` a hedge costs ten calls, so this may be what slowed the promoted site. That was not run again. |

| Not built | Against |
| --- | --- |
| One copy of each table on its owner | No cold read would leave the node. But one log would then hold a third of a lost disk's copies, and an owner orders at most 2.5 nodes' share of a rebuild. With 400 logs on 400 nodes that would take about 50 times as long. |
| Whole tables, or often-read ranges, in the local cache | It would flatter a test with 100 MB a log, and do nothing for logs of terabytes. |

## The wait

By the stages' means, a write's 50 ms are about 5 for the client's round trip, 9 for a payment's row, 10 for the log's previous batch, and 20 for the trip.
Of the trip, 5 are the hop, 5 the lander's previous commit, and 10 its own. A blind write waits for the payments before it on its connection, as it must.

Two guesses were wrong. Each ran three times, beside the unchanged build.

| Guess | Write p50, ms: without; with |
| --- | --- |
| Rows miss their tick, so connections should be read earlier, by the time that fetches take | 50.7, 49.7, 51.7; 50.2, 50.2, 51.2 |
| Requests wait in their sockets for the tick, so connections should not rest | 51.7, 50.7, 51.7; 49.2, 50.2, 51.2 |

Neither was kept. A trip outlasts the tick, so batches go back to back whatever the tick does.
What is left to gain is a second batch in flight for each log, and a second stripe for each stream: 15 ms together. Takeover takes each batch or stripe as proof that the one before was committed, so both need new rules.
On those machines a sync alone had a p99 of 20 to 50 ms.

## Takeover

A trace of an heir's calls showed 13 steps in a row: the claim; a fence and a read of the directory; the same of the open and spare extents; a collection and its proof; the tail; the new directory; the pointer; two more records; and the first batch.
The longest was the open extent's read, 40 to 65 ms, since five holders each sent the same 1 MB.

| Change | By itself |
| --- | --- |
| Holders of whole copies share the reading. The first to be fenced, often the heir itself, sends its copy, and others only what follows it. | A fifth of the bytes. If the first stalls or is damaged, the others are read whole after 100 to 165 ms. |
| Other extents are read beside the fence, and again only if they have grown | One round trip for each, not two. With new connections, the two handshakes overlap too. |
| The heir dials its landers while it fences | Not timed. |

`recovery_reads.pml` checks that the judge hears the same either way. When a lander that owned a log was killed, its stream opened in 108, 139 and 139 ms before, and 185, 60 and 68 after.
The log took 202, 205 and 193, and then 298, 136 and 137. The machine's load was 45 to 130, so that is weak evidence. A comparison on an idle machine was void, since the delay line damaged packets.

**Not fixed.** With these changes, 410 logs on separate machines still lagged 1.6 s after a kill. Heirs had their claims only 160 to 330 ms after the mark.
Meanwhile etcd logged 44 reads of over 100 ms, all scans of the whole view, and about 340 after a silent machine. Each of 24 roots checks each batch of changes at a second member that way, so the scans come just when heirs need etcd.
One of etcd's hosts also had a quarter to a third of its CPU stolen. Reading only the changed keys would miss a change that the first member left out. Fewer batches would delay the news of a stream's heir.
Every log with the dead node among its holders also moves its directory and open extent in that same second.
