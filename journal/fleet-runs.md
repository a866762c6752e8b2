# Runs on separate machines

## Restarts of 1,000 nodes, and of 4,096 logs

These questions were written before the machines were borrowed. On one machine of 32 cores, neither restart had ended after two minutes: the nodes waited for its one disk, and took etcd's cores.

1. Do 667 + 333 nodes restart in 30 s when etcd has its own machines?
2. Do 400 + 200 nodes with 4,096 logs start and restart there, and what do they cost when idle? A run at full size would be wasted if they do not.

Many nodes can share a machine for this. The cluster has 16 machines of 4 cores for the primary and 14 for DR, which is the fewest for a stripe. Each site has three more for etcd, and there is one client.

| ae1a7db, with no data, in seconds | First start, until DR is current | Restart: the primary serves every log | DR does too | DR has confirmed a write in each |
| --- | ---: | ---: | ---: | ---: |
| 667 + 333 nodes and 667 logs; three restarts | 13 | 17.4 to 18.2 | 18.0 to 18.7 | 20.9 to 21.5 |
| 400 + 200 nodes and 4,096 logs; one restart | 55 | 48 | 112 | 113 |

1. **Yes, in 19 s,** with both sites and their etcd killed and started together.
2. **They start and restart, but DR waits for its 56 cores.** The one DR machine that we looked at had under 5% of its time left for 80 s, while the first member of etcd mostly had over a third. That is about one core-second for each opening. The idle cost was not measured.

Much of that work was needless. DR opened 5,800 logs and not 4,096, because nodes were shunned 113 times for disks that were only busy with openings. Logs also left 23,000 extents for a slow holder.
So a fellow that is opening logs no longer counts as one that would do a node's work better. The machines were held for 6 minutes, which is 16 core-hours.

## A tenth of the size, before the release

These questions were written beforehand, for a cluster of the same size as [the earlier ones](#a-tenth-of-the-size-with-shared-streams). One machine did not predict the answers then.

1. Failovers [wait less for etcd](failover-and-etcd.md), and planned moves are paced. Do 410 logs now meet the aims for lag?
2. With one log a node, is the new build now ahead of 05096af in lag and in the fill, with the default memory on both?

One run each of 150 s, on the same machines and in this order, with 200,000 mixed requests a second. The new build was 205779a with the changes to failover and to planned moves, before they were merged. The writes were not read back.

| Milliseconds, unless stated | New, 410 logs | New, 40 logs | 05096af, 40 logs | Aim |
| --- | ---: | ---: | ---: | ---: |
| Worst log's lag: p50, p99 | 120, 918 | 74, 156 | 74, 207 | p99 200 |
| Its p99 before any fault | 1,114 | 102 | 115 | |
| Write p99 | 311 | 67 | 74 | 50 |
| Worst lag when a DR machine is lost; goes silent | 1,163; 1,093 | 215; 153 | 226; 100 | 250 |
| When a primary server is killed, twice | 716, 563 | 420, 286 | 440, 655 | 400 |
| When a primary machine goes silent | 1,116 | 789 | 901 | 800 |
| Server CPU a request, µs | 105 | 76 | 98 | 50 |
| The unpaced fill, s: accounts; writes | 15; 20 | 26; 29 | 13; 28 | |
| Stolen CPU, %: the median host; the worst | 4; 26 | 3; 15 | 5; 19 | |

1. **No.** The p99 fell from 2,470 ms, on other machines, and failovers on the primary take less than half as long. But any event moves 10 to 40 logs at once, and the median second still peaks near 200 ms.
2. **In lag, yes, by this one run.** Small writes now fill as fast as on 05096af. The accounts, which are opened 100 to a request, took twice as long. That was not traced.

The machines were held for 17 minutes, which is 25 core-hours. They were idle for the last four.

## The full size

Written beforehand. With one log a node, which is the default, the tenth met the aims for lag but for one kill of 420 ms. It missed those for write p99 and CPU, and the full size will too.
With ten logs a node it missed the lag by far, so ten times the machines would add nothing, and 4,096 logs are not run under load.
A tenth cannot answer the following: on 0.2.0, its lag was a third of the full size's, and its takeovers were twice as quick.

1. Does the worst of 400 logs stay within 200 ms through the schedule, on at most 700 cores?
2. Do those machines carry 4 million requests a second for a minute, with a DR machine lost?
3. After a cut link, real losses of power and a disaster under load, does DR hold every covered write, and how well does it carry the load?

The cluster has 100 machines of 4 cores for the primary, 100 of 3 for DR, and 16 of 4 for clients.

### The answers at full size

One run of f8a85fc. [Performance](../docs/reference/performance.md#separate-machines) has the figures. 05096af was not run at this size.

1. **No: the p99 was 337 ms,** where 0.2.0 had 350 on 1,080 cores. A request cost 72 µs, and not 123.
2. **Nearly.** The lag stayed under 1 s. But 22,400 writes had an unknown outcome and 16,675 were never sent, and the busiest host had 6% of its time left.
3. **DR held all 1.29 billion covered writes. It did not carry the load well.**

We laid the worst 1% of the ticks beside all nodes' logs.

| Ticks at 337 ms or more, of 250 | What happened then |
| ---: | --- |
| 94 | A primary machine went silent, or lost power. Its logs wait until that is detected. |
| 41 | Three primary servers were killed. The takeovers took 134 to 167 ms, of which the claim in etcd took 19 to 66. |
| 28 | The load began, and 59 nodes were shunned in its first 10 s. |
| 28 | A DR machine was without power. No log moved in those seconds. |
| 12 | A DR machine was lost, a node was shunned, or two logs moved. |
| 47 | No log moved. |

**Quicker failovers alone would not meet the aim.** In the 100 seconds that were not beside any move, the p99 was still 283 ms. In the median second, the worst of the 216 hosts had 54% of its CPU stolen.
The worst of 400 logs probably follows that host, and a tenth has fewer hosts to draw from. We did not match the late logs to hosts, so that is not proven. Nothing was changed and measured again after this run.

**The promoted site lacked cores.** It had 300, where 0.2.0's had 600 and a p99 of 487 ms. With 25 nodes shunned or down, 50 of the other 175 had three logs each.
The four hosts with the least time left, 7 to 10%, each had six logs on 3 cores. Only four logs moved meanwhile, so the queues grew for the whole 40 s. It was not profiled.

The machines were held for 34 minutes, which is 292 core-hours. **At least 78 of those were wasted:** the primary's machines were given back after the disaster, but the others only 13 minutes after the last results had been fetched.

## A tenth of the size, with shared streams

These questions were written before the machines were borrowed. One machine of 32 cores cannot answer them, since its nodes share one clock, one disk and one page cache, and loopback costs little.

1. Shared streams made a mixed request 1.8 times cheaper there, but add a hop. Do they keep that gain, and the lag, where packets are dear? 05096af runs on the same machines.
2. Ten logs a node lagged 508 ms there, and 270 in memory. How much of that remains when each machine has its own disk?
3. Does a real loss of power lose nothing: of one machine, of the whole primary, and of both sites at once, while the clocks differ?

The smallest cluster that answers them has 10 machines of 4 cores for the primary's 40 nodes, 20 of 2 cores for DR, and 2 of 4 for clients.
DR needs 14 machines for a stripe, and spares while one is lost and two are slow. Those 80 cores of servers are close to a tenth of the aim of 700. Earlier runs at a tenth had 120.

### The first answers

One run each, on the same AMD EPYC virtual machines, with a tunnelled network and 2 ms for a round trip inside a site. The median host had 3% of its CPU stolen, and the worst 10 to 20%.
The load was 200,000 mixed requests a second for 150 s, or 90 s with 410 logs. Each primary node had a million accounts, a million earlier writes and 256 MiB. The link had 40 ms and 200 Mbit/s.

| Milliseconds, unless stated | 05096af | 0772e31 | 0772e31, 410 logs | Aim |
| --- | ---: | ---: | ---: | ---: |
| Worst log's lag: p50, p99 | 101, 387 | 83, 280 | 225, 4,538 | p99 200 |
| Its p99 before any fault | 139 | 118 | 777 | |
| Write: p50, p99 | 60, 557 | 51, 279 | 410, 4,915 | p99 50 |
| Worst lag when a DR machine is lost; goes silent | 258; 203 | 226; 142 | 1,367; 1,868 | 250 |
| When a primary server is killed; a machine goes silent | 721; 1,336 | 610; 1,190 | 2,865; 5,398 | 400; 800 |
| Server CPU a request, µs: primary + DR | 84 + 40 | 67 + 37 | 90 + 59 | 50 in all |
| The unpaced fill of 40 million writes, s | 41 | 58 | 45 | |

1. **The gain was not kept:** 1.2 times, against 1.8 on one machine. A primary host received 1.7 KB for each request, of which the client sent 240 bytes. Shared streams do nothing about those bytes.
2. **Ten logs a node were far worse than on one machine.** The busiest hosts had 7% of their time left.
3. **No loss of power lost anything.** Clocks were set up to 0.8 s ahead or behind. A DR machine's loss of power cost 131 ms of lag, a primary machine's 1,192, and the whole primary's 6,276, of which it was off for about 3,000.
   Then both sites lost power a second apart, and were started with the link cut. The primary had all 18.8 million acknowledged writes of that run, and DR all 18.5 million covered ones.

The promoted site took 197,000 requests a second on 38 cores, with a write p50 of 250 ms and a p99 of 4,653. The promotion took 0.9 s.

**A wasted first attempt.** The plan named its own folder for the nodes' data, so that lay on a disk which keeps unsynced writes, and a lost machine was not wiped. The rehearsal on one machine could not show it, and did not look.
Its run had a lag p99 of 338 ms and 106 µs, and its power cuts proved nothing. The test now asserts where the data is. The rehearsal did catch clients that named different starts, and a check of the flow that counted streams as logs.
The machines were held for 32 minutes, which is 47 core-hours; 21 of those went on that attempt.

### The second questions

These too were written beforehand, for a cluster of the same size. The first run showed that one machine does not predict the answers.

1. Commits now fall on the site's time, cold reads send fewer bytes, and a takeover has fewer round trips. What do those gain beside 05096af, where clocks differ and packets are dear?
2. Do ten logs a node now hold up, with the default memory? And do they lose nothing in real losses of power, now that takeover has changed?
3. Do these machines carry twice the rate for a minute, with a DR machine lost?

### The second answers

One run each, on other machines of the same sizes. They were noisier: the median host had 4 to 7% of its CPU stolen, and one client up to 55%. The logs of a node now shared a client's connection, which they had not in the first run.

| Milliseconds, unless stated | 05096af | 99c9860 | 99c9860 | 99c9860, 410 logs | Aim |
| --- | ---: | ---: | ---: | ---: | ---: |
| `storage.memory`; seconds | 256 MiB; 150 | 256 MiB; 150 | 1 GiB; 150 | 1 GiB; 90 | |
| Worst log's lag: p50, p99 | 89, **180** | 88, 270 | 91, 287 | 140, 2,470 | p99 200 |
| Its p99 before any fault | 145 | 151 | 208 | 1,041 | |
| Write: p50, p99 | 55, 291 | 53, 209 | 42, 254 | 81, 999 | p99 50 |
| Worst lag when a DR machine is lost; goes silent | 183; 177 | 232; 283 | 205; 188 | 259; 1,599 | 250 |
| When a primary server is killed; a machine goes silent | **390**; 1,142 | 860; 890 | 550; 1,108 | 1,622; 3,342 | 400; 800 |
| Server CPU a request, µs: primary + DR | 77 + 38 | 64 + 35 | 58 + 29 | 69 + 42 | 50 in all |
| The unpaced fill, s | **44** | 62 | 57 | 36 | |

The third column lacks the CPU of one DR host in 20. Its check of the flow gave a false alarm, for logs that it had only just been given.

1. **The gain in CPU is still 1.2 times, and this time 05096af had the lower lag.** In the first run it had the higher one, so single runs do not rank them. The two kills made the difference.
   In one, the dead node had a stream too, which opened after 147 ms and moved again a second later. In the other, the same log went to the same heir on both builds, and opened in 288 ms against 85.
   The fill was 1.4 times slower than on 05096af in both runs. It keeps 1,000 writes in flight for each log, so it shows the time of a commit.
2. **Ten logs a node are much better than before, but far from the aim.** [Where writes wait](where-writes-wait.md) traces part of their failovers to etcd.
   No loss of power lost anything: the primary had all 18.8 million acknowledged writes, and DR all 18.4 million covered ones. A DR machine's cost 326 ms of lag, a primary machine's 3,113, and the whole primary's 16,241.
3. **Twice the rate was not carried.** Of 400,000 a second, 384,000 were acknowledged in time, and the write p99 was 16 s. The busiest host had 8% of its time left. The lag held: 247 ms at p99 and 368 at worst, with a primary server killed too. A request then cost 59 µs.

The promoted site took the full rate on 38 cores, with a write p99 of 1,278 ms. The machines were held for 23 minutes, which is 34 core-hours.

## A tenth of the size: 0a7ac44 beside a12d0b9

One run each of `testkit/fleet`, on the same 22 virtual machines. [Scale](results-at-scale.md) has the set-up and the table. The median host had no CPU stolen, and the worst 4%.
The new build's primary was destroyed at the end, so its unsent writes are those of that last second.

| Miss | What the stages and logs show |
| --- | --- |
| Worst lag p99 of 693 ms | Six faults in 120 s, so the seconds of failover are more than 1% of the run. The median was 77 ms. |
| A silent DR machine cost 1.1 s | It had a lander. Its nodes were marked down after 0.3 s, and the stream was open again after 0.5. One source then waited over 1 s to ship. Not explained. |
| Write p99 of 885 ms, against 170 | Likely the logs that moved again and again: a slow host inherited logs, was shunned, was taken back and was shunned again, and each heir takes payments with a cold cache. Not proven. |
| The promoted site took half of the load | It had 36 cores, two nodes to a host, and more than two logs on each node, and its clients were across the link. Not profiled. |

The uncapped fill ran at 1.6 million writes a second for 7 s, on both builds. Its lag was not recorded, so the cause of the lag in bursts is still unknown.

The full size was not run, since this size had not met its targets.

## Finding the causes

One run each, of 110 to 160 s with six faults and 10% payments, after 200,000 accounts and 400,000 writes in each log. These builds had extra log lines.
[Failover steps](failover-steps.md) and [half speed](half-speed.md) say what changed. Runs with the same letter shared machines.

| Commit | Machines × cores: primary; DR | Worst lag p50, p99 | Write p99 | DR loss; silence | Primary kill; silence | Promoted: write p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 8c7ad7a | 10 × 4; 10 × 4 | 88, 2,361 | 1,622 | 2,875; 915 | 904; 2,159 | |
| 8c7ad7a | A: 10 × 6; 20 × 3 | 72, 345 | 118 | 410; 156 | 475; 1,167 | |
| 76f3a9f | A | 72, 179 | 78 | 171; 118 | 445; 774 | |
| 3114ece | A | 71, 216 | 84 | 158; 113 | 344; 1,107 | 3,310 |
| 834c8b5 | 10 × 6; 20 × 2 | 89, 303 | 78 | 251; 223 | 312; 1,172 | 19,661 |
| 995e1eb | 10 × 5; 20 × 3, no faults | | 52 | | | 336 |
| 995e1eb, before a rebase; **full size** | 80 × 7; 100 × 5 | 92, 272 | 69 | 165; 198 | 346; 850 | 7,012 |

- **Machines matter as much as code.** The first run's primary was 75 to 85% busy, and a lost machine took a tenth of DR, which left no extra holders.
- DR on 2 cores a node mirrors the load, but once promoted it takes only 170,000 of 200,000 a second. That run had a cut link and real power loss on each site, and all 55.9 million covered writes were read back.
- At full size, a lander's host stalled for 500 ms in the third second, while 60 slow nodes were handing over. Two logs had no lander left, and their sink had to collect from that one: 743 ms.
- At full size a few promoted logs fell behind steadily. The window of reads took busy holders for its own queue, and sat at 16 blocks (df9f063). That cause was read from the code, not traced.
- In the first run, a quarter of the primary's CPU went to blind `SET`s that looked for a hash under their key.

## The runs of 0.2.0

These are the figures of the first three, with 256 MiB a node. Every run follows.

| | A tenth of the size | The same on 0.1.0 | Full size | Aim |
| --- | ---: | ---: | ---: | ---: |
| Nodes | 40 + 20 | | 400 + 200 | |
| Machines × cores | 10 × 6; 20 × 3 | | 80 × 6; 100 × 6 | |
| Requests a second; link | 200,000; 200 Mbit/s | | 2 million; 2 Gbit/s | |
| Accounts and writes in each log at the start; seconds | 1 million; 150 | | 1.4 million; 250 | |
| Worst log's lag: p50, p99 ms | 67, 116 | 84, 1,576 | 97, **350** | p99 200 |
| Lag per write, p99 ms | 77 | 104 | 94 | 120 |
| Write p99, ms | 47 | 80 | 115 | |
| Worst lag when a DR machine dies; goes silent; returns, ms | 148; 121; 102 | 446; 2,180; 329 | 245; **258**; 164 | 250 |
| When a primary server is killed; a machine goes silent, ms | 352; 774 | 475; 2,284 | **570**; 995 | 400; 1,000 |
| When a DR machine loses power; a primary machine, ms | | | 171; 794 | |
| Server CPU a mirrored write, µs | **129** | 130 | **123** | 32 |
| Stolen CPU: the median machine; the worst, % | 1; 9 | 1; 6 | 1; 24 | |
| Promotion with a DR machine down, s | 0.3 | | 0.8 | 10 |
| Then, at the full rate: write p99, ms | **158** | | **487** | 150 |
| Covered writes read back | All 60 million | Not run | All 880 million | All |

| Build | Size | Outcome |
| --- | --- | --- |
| e3a0e89 | A tenth | Every lag aim met: p99 116 ms. |
| a12d0b9 | A tenth, on the same machines | p99 1,576 ms. |
| d6c5113 | A tenth, on other machines, 110 s, no promotion or read-back | p99 149 ms. Kills cost 299 and 436. |
| 8621e53 | Full | p99 350 ms, or 256 without the first 10 s. |
| 8621e53, a12d0b9 | Full, on 1,232 cores | **No load flowed in either.** The command reached the clients 7 and 14 s after the start time, and nobody looked before both runs had ended. Servers that started late skipped their check of the flow; they no longer do. |
| a12d0b9 | Full, on the machines of the third | The same mistake, by 1 s. So the two releases never met at full size, but for their fills. |

Why the full size missed, from its logs:

- One primary machine had 24% of its CPU stolen. It inherited a slowed node's log in the third second, and was shunned only in the seventh, since its speed was just above the line.
  Its nodes came back after a minute, and were shunned again, several times.
- A kill cost 385 to 570 ms: 100 until the mark, and 160 to 200 for the takeover, which took 60 to 110 at a tenth. The primary had 1.2 cores a node, not 1.5. With 1.4, an earlier run had 288 and 346.
- The promoted site kept up, at a median of 85 ms. Its tail was not traced.
- CPU a write is no better than 0.1.0's here, though it is on one machine. These runs have payments, and bursts of 5 ms that already shared commits. It was not profiled on the last build.

Twice, one client's fill had some writes with an unknown outcome. That was not traced.

## Bursts

The fills were unpaced, on an uncapped link, and on the same machines for both releases.

| Worst log's lag in the fill, p99 ms, for each client | 8621e53 | a12d0b9 |
| --- | ---: | ---: |
| Full size; 12.8 and 11.9 million writes a second | 1,147 to 6,947 | 360 to 582 |
| A tenth (e3a0e89); 1.3 and 1.9 million | 1,081 and 1,491 | 135 and 143 |

So the new build was worse. A first guess: each log shipped about 1.8 MB/s, and up to 6 MiB/s could land, so a lander got 16 times that. The limit had been set by what makes a good stripe, and not by what a lander can carry.
It is now 1 MiB/s, three times Tidewater's rate. On one machine, with 16 logs at 28,000 writes a second each, that took the p99 from 89 and 89 ms to 63 and 74.
On separate machines it was not the main cause: at a tenth, d6c5113 still lagged 901 and 934 ms, at 1.5 million a second. Not tried: without trailers, with the shorter tick, or with the smaller window.
