# What bent at full size

The figures are in [scale](../docs/scale.md). This is what the runs changed, and what they left open.

## Shipping resumed seconds after a link healed

**How we knew.** On 60 nodes some logs took about 7 s. Two network namespaces reproduced it. A batch's call has no short time-out, so its
connection survived the cut, with TCP's retries backed off to many seconds. The first probe after the heal went out on that connection and had
to time out before a new one was made.

| Seconds from the heal to the last log's receipt, after a cut of | 8 s | 15 s | 30 s |
| --- | ---: | ---: | ---: |
| Before | 3.6 | 3.8 | 4.2 |
| With `TCP_USER_TIMEOUT` of 3 s | 0.7 | 0.5 | 0.9 |

The other option was to ping every busy connection that falls silent. It needs code and a timer, and was not built.

## A silent DR machine cost 3.2 to 3.5 s

Its nodes were marked down after 1.6 s and their logs were open by 2.1 s, so the shipper lost over a second. Two of the four figures were
3.2 s, which is the time-out above and one new connection. From that we inferred that the shipper had been sent to the dead owner by a node whose
view was a moment old, and waited on the probe. Only batches were watched for a change of owner. The testbed, with 76 DR nodes and little load,
did not reproduce it (2.1 to 2.2 s), but a directed simulation of that order of events did.

Probes are now watched too. Finding the owner also asks up to two more nodes while the first are silent, since destroyed machines stay in the
peer's address list: that would explain one kill that cost 2.0 s. Five silent machines then cost 2.3 to 2.5 s (commit ff76468). Kills were
not measured again at this size.

## Rebuilds

See [repair's pace](repair-pace.md#on-separate-machines).

## Three runs of ten minutes

Lag is the worst log's, in ms. The last run is in [scale](../docs/scale.md#the-full-run).

| | First (64955fb) | Second (24e8f22, less cbd46d5) |
| --- | --- | --- |
| Cores; the primary's commit interval | 594; 8 ms | 780; the default |
| DR machines lost | 27, of 5 nodes | 35, of 4 nodes |
| Steady, p99 | 137 | 181 |
| During rebuilds, p99 | 334 | 213; 380 with planned handoffs |
| A DR machine killed | median 900, 7 of 21 over 1,000 | median 545, 1 of 28 over 1,000 |
| A DR machine destroyed | 2,500 to 3,500 | 2,180 to 2,450 |
| A primary server returns; five DR machines do | not told apart | 380 to 560; 560 to 1,400 |
| Covered writes read back | all | all |

The machines differ, so not all of the gain is the code's. Between the two came [staggered compactions](table-pacing.md#compactions),
[early moves](hiccups.md) and [held requests](failure-detection.md). In the first, all 400 logs had rewritten their initial data at once, which
took 110 s and nearly all of the primary machines' CPU.

The second showed two more things: [handoffs paid for new connections](failure-detection.md), and
[the balancer moved half of the primary's data](rebalancing.md#it-moved-half-of-a-healthy-cluster).

## Unexplained

Twice on 60 nodes, write p99 was 250 to 830 ms for the first 15 s of load after a fill and a checkpoint. It did not happen after a restart.
The disks may still have been freeing the trimmed log.

## Wrong guesses

- That etcd or the views would bend first. Its busiest member used 4% of a core at 1,000 nodes.
- That the run needed 850 cores. It ran on 594, once commits on the primary were spaced by 8 ms. With the default of 1 ms, machines with
  10 primary nodes were already 65% busy.
