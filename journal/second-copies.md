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
