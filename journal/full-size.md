# What bent at full size

The figures are in [scale](results-at-scale.md). This is what the runs changed, and what they left open.

## Shipping resumed seconds after a link healed

**How we knew.** On 60 nodes some logs took about 7 s. Two network namespaces reproduced it. A batch's call has no short time-out, so its
connection survived the cut, with TCP's retries backed off to many seconds. The first probe after the heal went out on that connection and had
to time out before a new one was made.

| Seconds from the heal to the last log's receipt, after a cut of | 8 s | 15 s | 30 s |
| --- | ---: | ---: | ---: |
| Before | 3.6 | 3.8 | 4.2 |
| With `TCP_USER_TIMEOUT` of 3 s | 0.7 | 0.5 | 0.9 |

The other option was to ping every busy connection that falls silent. It needs code and a timer, and was not built. The socket option [later gave way](bugs/thin-link-never-catches-up.md) to a watch of our own.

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

## Runs of ten minutes

The first was on 64955fb, with 594 cores and commits on the primary spaced by 8 ms. During rebuilds the worst log's lag was 334 ms at p99, 7 of 21 killed
machines cost over 1 s, and destroyed ones up to 3.5 s. All 400 logs had rewritten their initial data at once, which took 110 s and nearly all of the
primary machines' CPU. Then came [staggered compactions](table-pacing.md#compactions), [early moves](hiccups.md) and [held requests](failure-detection.md).
The machines differ, so not all of the gain in [the next two runs](results-at-scale.md#the-full-run) is the code's.

Each of those found something that no smaller test had:

| Run | Found |
| --- | --- |
| 42dfa14 | [Handoffs paid for new connections](failure-detection.md), and [the balancer moved half of the primary's data](rebalancing.md#it-moved-half-of-a-healthy-cluster). |
| 2d61f3a | [A compaction lost data](unfinished-tables.md). |

## Left open: machines that trail for minutes

On 2d61f3a lag during rebuilds was 183 to 215 ms at p99 in each minute until second 300, and 343 to 598 after. Early moves rose from 28 a second to 74, and
half of them named six machines. Several of those marked their disks slow for a while. Compaction was due by then, and the machines that had never been
wiped held about half as much again as the mean, so served more of repair's reads. The same schedule on faster machines reached 250 ms at worst.

Untested cures: a limit at each helper on repair's reads while it is busy; and keeping new spares off a node that has caused several early moves, which
now blame nobody.

## Unexplained

Twice on 60 nodes, write p99 was 250 to 830 ms for the first 15 s of load after a fill and a checkpoint. It did not happen after a restart.
The disks may still have been freeing the trimmed log.

## Wrong guesses

- That etcd or the views would bend first. Its busiest member used 4% of a core at 1,000 nodes.
- That one good run showed the target met. The same schedule an hour later, on other machines, had twice the lag.
