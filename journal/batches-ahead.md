# Where a write waits on slow machines, and sending batches ahead

**Problem.** [On separate machines](where-the-time-goes.md) a write took 58 to 87 ms at p50, and 244 to 2,800 at p99, against a target of 60. We blamed both on a log's having one batch under way.

**Result: the seconds were a bug in redirection, and are gone. Sending batches ahead takes a fifth off a write in the simulator, and showed no clear gain with real processes. The target is still missed.**

## A picture on one machine

`bench/slow_site.py` holds each packet of the primary for 2 ms and a random 2 more, and stops its nodes at random. It has 8 + 14 nodes, four logs, and the fleet's load on each. The unchanged build, in ms:

| | Write p50; p99 | Read | Cold rows | A trip to a lander | A stripe |
| --- | --- | --- | ---: | ---: | ---: |
| The second tenth | 87; 2,818 | 45; 229 | 7 (the full size) | 30 | 22 |
| Only slow packets | 82; 126 | 47; 86 | 13 | 34 | 16 |
| And a tenth of each node's time stolen | 95; 186 | 61; 139 | 17 | 39 | 21 |
| And half of one owner's | 89; 2,785 | 52; 156 | 14 | 37 | 19 |

## The seconds

In the last row the starved owner gives up its log, which opens elsewhere in 140 ms. A trace of the packets then showed no reply on the writers' connection for 4 s, and then 900 KB of `MOVED`.
[The old owner withheld them](bugs/moved-is-withheld-from-a-busy-client.md) for as long as the client kept sending, and the benchmark pauses only at 20,000 requests in flight, which is 4 s of one log.

| Write p99 in that row, ms | Runs |
| --- | --- |
| Before | 2,785, 1,294, 3,375, 631, 3,998, 4,030, 623, 3,637, 729 |
| After | 246, 229, 266, and 721 while the machine made every stripe twice as slow |

It takes one request in each round trip between nodes, so loopback never showed it. Every planned move under load met it, and a promoted site makes many. That this was the fleet's tail is an inference: the fleet has not run again.

## Sending batches ahead

**Invariant.** A batch is shown, shipped and answered only after all before it, and by a stream's receipt only if its grant is in use at that moment. A batch claims no more to be committed than was when it left.
`own_grant.pml` holds with two batches under way, and each of three weakenings fails: answering early, keeping a receipt past its grant, and claiming all.

An heir used to take any batch as proof of all before it, so it would report a gap as a loss.

| Option | For | Against |
| --- | --- | --- |
| Each batch repeats those that are unconfirmed | No gaps, no new field, and it is a hedge too | Two or three times a stream's bytes, which are already the largest cost |
| A lander refuses a batch whose predecessor it lacks | No stored field | A hedge must then take the whole line along, and a lander needs an order |
| **A batch records where the log ended when it left** | Landers stay as they are | One field, so it waits for level 4 |

Only the last was built. If no stream confirms the oldest batch, one stripe of the log's own takes all that are under way.

| Write p50; p99, ms | Without | With | The cost |
| --- | --- | --- | --- |
| **`streams_bench`, as it is now, seed 1** | 44; 104 | 35; 81 | No more calls to holders |
| The third version below, seeds 1 and 2 | 42; 101 and 42; 96 | 29; 76 and 29; 67 | 11% more calls to the primary's stream holders, and 4 to 6% more on DR |
| Only slow packets | 60; 90 (12), 82; 127 (17), 92; 182 (20) | 79; 124 (15), 57; 89 (12), 145; 328 (33) | None that shows in CPU or packets |
| And a tenth stolen | 67; 117 (14), 97; 166 (21), 75; 120 (14) | 88; 147 (19), 72; 116 (14), 182; 492 (39) | The same |

The simulated rows have 16 logs and blind writes, and both builds had overlapping stripes.
The real rows are three turns of the fourth version, without overlapping stripes, on a machine whose load swung between 40 and 190. Each has a stripe's mean time in brackets, which shows that swing. **At like times of a stripe they show no gain beyond 5%.** No quiet machine ran them.

**Why real processes gain so little.** With slow commits, a batch of this load passes 48 KiB, and so goes to the log's own stripes. Here those take half as long as a trip to a lander, so the old way had been using the quicker path for a third to a half of its batches.
On the fleet a trip took 1.4 times a stripe, so it should lie between the simulated and the real figures.

## What was tried on the way

| Version | Write p50 with only slow packets: without; with | Why it went |
| --- | --- | --- |
| A batch at every tick of 8 ms | 84; 79 | Four times the messages to landers, and 6% more CPU. |
| Every 16 ms, unless 48 KiB of input wait | 75; 74 | Input is larger than its entries. One batch in five met that bound, and waited for all before it. |
| Up to 96 KiB, on any site whose tick has stretched | 78; 77 | Behind a stuck commit it left writes in doubt that had been refused for certain. And it sent more messages on quick sites, which have nothing to gain. |
| Only while commits outlast the tick, every 16 ms | Above | Beside overlapping stripes, four nodes shipped 257 messages a second, where rounds take 248. With 20 ms it was 251. |

So a log sends ahead every 24 ms once commits take that long. It does so only while a usual commit outlasts the tick, and not behind a commit of 250 ms.

## Cold rows

Rows were already fetched beside commits, and only a connection's own later writes wait for them, as they must. But a connection was read 2 ms before the tick, so rows that take 13 ms missed it by design.
Once a log sends ahead, its connections rest again, so they are now read twice a tick while fetches take over 4 ms. That was not timed by itself.

## What stands in the way

With batches ahead, a write of 77 ms had these means: 11 for its rows, 11 for its tick, 35 for its commit, and the rest between the client and the log.

- **The rows and the client's trip are round trips,** which only local tables or a quicker network would save.
- **The lander is one more round trip than a log's own stripe.** Overlapping those would be quicker, at five messages for each batch of each log.
- **A job that a stall keeps for 10 ms counts as long,** stops early, and has its connection's later jobs fetched and run again. That was read, and not seen to matter.

**Wrong guesses:** that a window or a slow commit capped the rate. And that the tick stretches to 16 ms, where the default's longest is 8.
