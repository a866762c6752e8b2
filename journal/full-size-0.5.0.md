# Release 0.5.0 on separate machines

[Where the time goes](where-the-time-goes.md) has the earlier runs of this round, and the limits that the figures are held against.

## A tenth first

Written beforehand. One machine cannot answer these, since its packets are cheap, nothing steals its cores, and it cannot lose power.

1. [Redirects no longer take a round trip each](bugs/redirects-take-a-round-trip-each.md). Was that the promoted site's collapse, beside 0.4.1 on the same machines?
2. Does the whole plan of the full size work: the optimized program, encryption, a witness, reads, a cut link, real losses of power, the peak, and a failover with no operator?

The cluster is that of the earlier tenths: 10 machines of 4 cores, 20 of 2, and 2 of 4 for clients.

One run each, the new build first. It was 6ccc45ef, optimized, with encryption and a witness; 0.4.1 has neither. So the columns differ in more than the code.

| ms, unless stated | New, with reads | 0.4.1, no reads | Target |
| --- | ---: | ---: | ---: |
| **The worst log's exposure: p50; p99; max** | 31; 149; 345 | 40; 156; 381 | p99 100; 200 |
| That p99 before any fault | 80 | 147 | |
| *any*: p50; p99 | 71; 229 | 116; 369 | p99 150 |
| *owner*: p50; p99 | 171; **1,355** | 116; 369 | p99 300 |
| Worst exposure when a DR machine is lost, twice; goes silent | 118, 345; 84 | 236, 329; 173 | 200 |
| When a primary server is killed, twice; a machine goes silent | 87, 99; 71 | 381, 113; 160 | 200 |
| A write: p50; p99 | 63; **1,442** | 54; 231 | p99 60 |
| A read: p50; p99 | 32; 455 | | p99 25 |
| Server CPU a write, µs | 107 | 99 | 55 |
| Promoted: write p99 after 10 s | **5,702** with reads; then 852 without | 541 | 100 |
| Stolen CPU, %: the median host; the worst | 9; 39 | 7; 31 | |

The new build then had 80 s without reads, with a cut link and a loss of power on each site. Several hosts had half of their time stolen, and write p99 was 2.5 s. The primary's loss of power cost 1,747 ms of exposure, while a stream was moving and etcd's host was starved.
At twice the rate for 40 s, 98% was done, with a write p99 of 10 s and an exposure of 1.9 s. DR took a write 7.7 s after the disaster, with no operator, and had all 120 million covered writes.

1. **No.** The jumps of 8 to 18 s are gone, but the promoted site's tail grew by a second or two with each load map. [The keeper was changed](keeper-on-noisy-hosts.md#heirs-that-seemed-slow) for that.
2. **It did not at first.** The witness [refused its address](bugs/witness-refuses-to-listen-everywhere.md), which cost three minutes. The rest worked.

**The write's tail was six times 0.4.1's.** When a primary machine went silent, etcd took 0.2 to 0.9 s for each step of a takeover, and four of its five logs had cold heirs. That made the *owner* figure.
The median write also doubled once faults began. [Reads were not the cause](slow-proofs.md). [Warming heirs again and again](warm-heirs.md#what-it-cost-on-separate-machines) fitted, and was limited before the full size. The machines cost 34 core-hours.

## The full size

Written beforehand. A tenth still misses its targets, so this run is for the release's figures. No build with the new shipping has run at this size, and earlier tails were two to ten times a tenth's.

1. What are the three lags through the schedule, with reads, encryption and a witness? And without reads, as 0.4.0 ran?
2. Do these machines carry 4 million requests a second for a minute?
3. After a cut link and real losses of power, does DR promote itself within 15 s of a disaster, hold every covered write, and carry the load?

The cluster is that of the last full runs: 100 machines of 4 cores, 100 of 3, and 16 of 4 for clients.

### The answers

One cluster ran 343c396a, optimized. [Performance](../docs/reference/performance.md#separate-machines) has the figures. **0.4.1 was not run on these machines,** since that would have cost about 100 core-hours more.
The earlier runs below were on other machines, without reads, encryption or a witness, so they do not rank the builds.

| p99 ms, unless stated | 0.4.0 | bfdb40d8, before the new shipping | 0.5.0, no reads | With reads | Target |
| --- | ---: | ---: | ---: | ---: | ---: |
| Stolen CPU on the median host, % | 3 | 9 | 5 | 5 | |
| Exposure; its p50 | 278, modelled | 2,937; 209 | 303; 77 | 255; 62 | 100 |
| *any* | 337 | | 346 | 397 | 150 |
| *owner* | 337 | 3,117 | 756 | 972 | 300 |
| A write | 125 | 1,442 | 209 | 283 | 60 |
| Server CPU a write, µs | 72 | 87 | 77 | 88 | 55 |
| Promoted write, s | 19 | 26 | | 16 | 0.1 |
| Acknowledged writes that a disaster left exposed | | 3,119 | | 0 | |

1. **Every target for lag, latency and CPU was missed, and nothing shows that the full size is quicker than on 0.4.0.** What the new shipping did show is the last row, and that a silent primary machine costs 127 to 227 ms of exposure, where its owners were silent for about a second.
2. **Nearly, as before.** 99.4% was acknowledged within the minute, with 84,764 unknown and 119,250 never sent. Exposure stayed under 1 s.
3. **It promoted itself in 8.3 s, and held all 1.56 billion covered writes. It did not carry the load.** 6,557 of its writes were refused, which fits a log that bounced.

The plan's faults from outside came 11 s late, so the primary's loss of power fell in the last two seconds of the run. It was repeated before the disaster, and cost 132 ms there. The first time's 865 was not traced.
A lost DR machine held 1 to 2 GB, and was mostly rebuilt within 10 s, so this run says nothing of long rebuilds. The time until writers resume was not measured.

### Why it missed

| Stage, with reads, ms | p50 | p99 | Half of the nodes | 90% | The last | Why the last was last |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| A commit through a lander | 33 | 186 | 40 | 65 | 112 | It ran at half speed. |
| A stripe's commit on the primary; one holder's sync | 17; 2 | 85; 29 | 22; 3 | 30; 6 | 64; 18 | The same |
| The trip to a lander on DR | 73 | 178 | 62 | 71 | 125 | The same |
| The trip to its owner on DR: one batch in 1,500, with those of the cut | 177 | 7,567 | 148 | 370 | 6,194 | |
| A stripe's commit on DR; one holder's sync | 9; 1 | 50; 20 | 25; 2 | 34; 4 | 191; 40 | Half speed, and 22% stolen |

The median primary host computed for 26% of its time, was in the kernel for 37%, and was idle for 30%. For DR that was 13, 29 and 49%.

| What happened then, % of the worst 1% of exposure's ticks (and by chance) | With reads | Without |
| --- | ---: | ---: |
| A trip to a lander on DR took as long | 39 (0) | 47 (0) |
| A DR machine was lost | 9 (3) | 47 (0) |
| A primary machine lost power | 27 (0) | |
| A trip to DR's owner took as long, or the log moved on DR | 23 (3) | 0 |
| A core of its owner's host stalled | 0 | 0 |

| Miss | What the records show | The next step |
| --- | --- | --- |
| Exposure | Owners' stalls no longer matter. The tail is the slowest of DR's landers, and a lander's loss. One write's p99 was 75 ms, so the worst of 400 logs is three times that. | Two halves and a parity across landers, which is untried. |
| *owner*, and the write | A write waits for about two trips to a lander, of 33 ms. The primary handed logs over 688 times during the fill and 289 times in the nine minutes after it, and a move can cost its log 2 s. | Fewer moves, and cheaper ones. |
| CPU | The kernel takes more than Harbor. The primary sent 1.8 GB of blocks a second for 130 MB that it committed. With reads it also made 170,000 calls a second as proofs, against 11,000 without. | Fewer copies in a log's stripes. Proofs that are shared by a node's logs. |
| The promoted site | The median host had 16% of its time left, and a stripe's commit took 124 ms. Its nodes read 800 MB of ranges a second, twice their commits' bytes, probably to fill cold caches. It made eight load maps in its 40 s. | Fill the caches while it is a standby, or not while it is full. |
| The run after the peak | A map at the peak's end moved 16 logs, most of them to one host. It had 12 when the load came back, three times the mean, and 5% of its time left. The next useful map came after 29 s. | Record the keeper's readings. That the host had seemed fast because it was idle is only a guess. |

**A false alarm, not traced.** From the fill on, the primary's `status` said that large packets to DR had been lost, though this network drops none for their size. The fill had saturated the link.
A node that thinks so keeps to segments of 1,024 bytes while any such connection is open. How many did, and what that cost, is not recorded.

The machines were held for 21 minutes, which is 243 core-hours. The primary's were given back before the read-back.
