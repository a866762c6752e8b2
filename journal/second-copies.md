# Second copies of a batch, where the link has room

**Problem.** A stalled lander on DR cost its 16 senders a second round trip: the wait for a receipt that does not come, and then the hedge's own crossing.
Among 25 landers on noisy hosts some lander is nearly always stalled, so that sets the worst log's lag. A study measured 87 to 90 ms of exposure for one such stall, against 37 with every batch sent to both landers.
But both take 104 link bytes a write in place of 53, which at full size is 2.1 Gbit/s on a link of 2.

## Options, in the study's model

The model follows each batch through 90 + 90 hosts that stall as the fleet's did. I added the rules below to it. All rows ship before replying, and let an heir's first batch land. They are of 120 modelled seconds, with one seed, or two where starred.

| Rule | Exposure p99, ms | Link bytes |
| --- | ---: | ---: |
| Hedge 10 ms after the usual trip | 110 | 1.07x |
| 5 ms after it | 106 | 1.17x |
| Send to the calmer of the two landers | 110 | 1.06x |
| Two halves and a parity, on three streams | 70 | 1.51x |
| Both landers, always | 63 | 2x |
| **Both, if the first has stalled more than a bar:** a high bar | 106 | 1.16x |
| A lower one | 98 | 1.38x |
| Lower still\* | 73 | 1.81x |
| The lowest\* | 63 | 1.96x |
| That bar, but stalls count from 25 ms and not 15\* | 78 | 1.74x |

Halves and a parity are the best use of bytes. They were not built: a lander could no longer check or serve what it holds, a watermark would rest on two streams of three, and collection, takeover and voiding would all need new rules and a model.
Whole copies need no rule at all, since a grant already lets either stream take any batch. The full size has room for about 1.8x, where they do as well.

**Wrong guess:** that a few bad hosts cause the tail, so that copies for a third of the senders would remove it. Calm hosts stall less often, but as long.
Only the last tenth of the bytes can be spared. Short stalls are the better evidence, since there are more of them.

## What was built

`Landers` is one object for each node and peer. It replaced a timer and a waiting loop in each log, and shares `AwaitOrHedge` with the primary's commits.

| Rule | Why |
| --- | --- |
| A hedge goes 5 ms after the usual trip, or four deviations if that is more. | A cap of a fifth of the trip was tried, and dropped with the first budget below. Noisy landers get early copies anyway. |
| None goes while that lander's own receipts grow later, or to a lander that is silent too. | A queue delays receipts a little more each time. A stall stops them. |
| Early copies go while the lander has stalled for over 0.2% of the last 10 s. | A calm standby then costs nothing. |
| They stop at 10 ms of standing queue, and each queue raises that bar for a while. | All nodes see the same queue, so the room goes to the worst landers with no messages between senders. |
| They stop while both landers mostly stall together. | On a shared disk a copy only adds syncs. |
| The lander with clearly shorter trips comes first. | [At full size](where-the-time-goes.md), hosts were slow or calm for minutes, which the model did not have. |
| A batch that the sink holds for 35 ms too long goes to the landers too. A second of backlog lands, in batches of 128 KiB. | Trips to the sink made most of the worst ticks there. |
| An unused lander is called every 10 s. A busy node also sends it 60 ms of copies. | Its connection closed after two idle minutes, so a hedge began with a handshake. |

## Results

`bench/stall_lag.py healthy slow noisy` on a quiet machine of 32 cores, in three turns. Both builds ship before replying. The later one has all of the above, and [18 holders](more-late-holders.md), which were taken out afterwards.

| | ca7e571d | With these changes |
| --- | --- | --- |
| Healthy: exposure p99, ms | 27, 27, 26 | 26, 27, 27 |
| Link bytes a write | 72, 69, 72 | 73, 71, **97** |
| A slow lander and three slow holders: exposure p99 | 58, 52, 42 | 36, 34, 34 |
| Link bytes; DR's µs a write | 70 to 71; 70 to 74 | 105 to 128; 79 to 92 |
| All of DR stalls at random: exposure p99 | 78, 77, 63 | 29, **78**, 32 |
| Link bytes; DR's µs a write | 72 to 74; 61 to 66 | 114 to 149; 69 to 92 |

In the run of 78 ms the bytes show that copies were off for much of the time. Which rule stopped them was not traced. In the healthy run of 97 bytes they were on for a while, probably after one hiccup.

**What each gains by itself is not known.** On a crowded machine, the slow case gave 47 and 51 ms with only the copies, and 46 and 50 with the choice of lander and 18 holders too.
Where there is room, the copies hide what those would. The choice of lander and the way around the sink are shown only in the simulator, in `second_copies_test.cc`.

| Exposure's peak, ms, three times each on a crowded machine | 69cca767 | With these changes, and shipping before replying |
| --- | --- | --- |
| A DR lander is killed; goes silent | 99, 87, 79; 124, 113, 115 | 89, 120, 41; 95, 42, 40 |
| With it, a log's owner on DR | 133, 130, 123; 2,051, 2,297, 2,188 | 79, 115, 87; 119, 86, 85 |
| Both of a log's owners | 67, 249, 62; 59, 911, 2,399 | 80, 52, 50; 45, 68, **517** |

The 517 was not traced. [An heir needs DR's owner](heirs-and-the-sink.md) before it can land, which would explain it.

| Real TCP, 5 logs, 12.6 Mbit/s, in turns on a crowded machine | 69cca767 | The same later build |
| --- | --- | --- |
| 1% of packets lost: worst lag p99, ms | 410, 233, 430 | 158, 156, 125 |
| Mbit/s then | 13 | 23 |
| Current after a cut of 2 s, on 16 Mbit/s, s. The link needs 7.4. | 13.5, 11.2, 19.4 | 12.6, 10.2, 11.4 |

Two connections seldom lose a packet at the same moment, so the copies hide loss too.
**Catch-up misses its aim of 9.3 s.** With a quarter to spare, each second that the link idles or repeats costs nearly four. In counts of each 250 ms on the wire, it was under half full for up to three of the first five after the heal.
That fits TCP's pause between tries, which cannot be limited to less than 1 s. Redialling every stalled connection at the first sign of life might win it back, and was not tried.

## What failed

- **Forgiving all debt at one quick receipt.** A link that is catching up drains its queue every 4 s, and the next burst then looks late. Each drain released a new burst of hedges, and the simulated catch-up took 15.9 s where 9.6 were allowed.
  Now a quick receipt repays only its own bytes, only on a link that has had no queue lately, and a backlog on a full link is not hedged until it is half a second late.
- **A burst of a quarter second.** It let a link that had just narrowed be sent 424 kB of copies in half a second. The burst is now twice what one round trip holds.
- **Counting every slow receipt as a stall.** The sender's own stalls counted, and so did the first trips of a long link, which then carried everything twice for 12 s.
- **Real copies to keep an idle node's second lander warm.** They gave an idle stream pieces to commit and owners to remind.

## Left

- Holders are not chosen by how calm their hosts are.
- One hiccup doubles the link's bytes for up to 16 s. That is harmless where the room is free, but not on a link that is billed by the byte. Only a rate limit prevents it.
- `Landers` waits once for each batch and copy, and not for each message, which costs a node with many logs some CPU.
