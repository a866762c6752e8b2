# Shipping by node

**Problem.** Each log shipped by itself, to a stream that its number chose. With 320 logs on 32 + 16 nodes, a mixed write cost 148 to 160 µs, and the worst log lagged 5 to 14 s. The aim was within 1.25 times of 32 logs. **It is missed.**

**How we knew.** In a profile of 80 logs, half of the standby's CPU was the kernel's: waking, sending and syncing for small commits. A batch held about seven writes, which compress badly: 50 logs at 16,000 mixed requests a second took 118 link bytes each.

## What each change gave

8 + 16 nodes and 80 logs at 40,000 a second, on a busy machine. One run each, so trust the counts and the profile's shares more than the totals.

| Change | Before | After |
| --- | --- | --- |
| A grant follows the source's node. Its batches go in one message with one receipt, and those under 6 KiB are compressed together. | The standby took 73 µs a blind write. | 37 and 44, against 25 with 8 logs. 604 messages a second, against 540. 59 link bytes, against 53. |
| A journal's lap grows with its copies, each of which needs a sync when the lap is freed. | Those syncs took 2.6 µs, blind. | 1.1, mixed |
| A node's logs collect and store on one tick, so their stripes share packets and syncs. | 4,169 appends a second, against 2,236 with 8 logs | Not timed alone |
| A primary's tiny batches travel plain, and are compressed in the stream's record and the log's stripe. | zstd took 4.1 µs on the primary, blind. | 1.6, mixed, with streams on and a quieter machine |

## Results

398197e8 on an idle 32-core machine: `bench/targets.py ROW --seconds 15 --fill 0.1`, one run each.

| Mixed, 160,000 a second | µs a write: primary; standby | Worst lag p99, ms | Write p99, ms | Link bytes |
| --- | ---: | ---: | ---: | ---: |
| 32 logs | 53; 17 | 81 | 54 | 66 |
| 32 logs, with ten connections to each | 66; 17 | 88 | 33 | 66 |
| 320 logs | 92; 34 | 508 | 83 | 75 |
| 320 logs, with the data in memory | 92; 33 | 270 | 57 | 76 |

So 320 logs cost 1.8 times as much as 32, or 1.5 times with as many connections. In a profile of 80 logs, most of the primary's excess was at the clients' port, where each read brings about one request.
On the standby, the largest part was the kernel's workers that write the journal. The lag is in commits on the standby's slowest node: 200 to 500 ms at p99, against 35 on the median one. That node is probably a lander, and the cause was not traced.
Before holders stopped rewriting laps of over 256 copies, that lag was 1.9 s.

`faults --seconds 8 --fill 0.05` kept its lags: 62 ms when healthy, 61 with a tenth stuttering, 194 after a kill, and 586 after a pause.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| Compress each byte once? | Few calls instead. A tiny batch is compressed up to three times on a primary, always with others. | Keeping one compressed form: a stream's record, a message and a log's stripe each group other entries. |
| Bundle every kind of call? | Only batches, which must be compressed together. A connection already puts one turn's calls in one packet, so reminders and collections need only a common tick. | A general layer. Check-ins and probes go to different owners, and check-ins were 160 calls a second for 80 logs. |
| What do a node's logs share of a lander? | Its address, and the search for its heir. | Its timing too: ten equal samples from one receipt would shrink the estimate of its deviation. |
| Does the lander still unpack each batch? | Yes. An owner could never get past one that it cannot read. | |

**Wrong guess.** That logs already shipped at the same instant. The tick assumed that the site's time is whole milliseconds from the loop's, and a simulated site sent 626 messages where 240 would do.
