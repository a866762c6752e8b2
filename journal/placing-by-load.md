# Placing logs by load

**Problem.** At full size the promoted site had a write p99 of 19 s, and on noisier machines 26 s. It had three quarters of the primary's cores, two nodes to a machine, one machine down, and a tenth at half speed.
Logs were counted by node. So where both nodes of a machine inherited a log, it had six, and its neighbours four.

## On one machine

`bench/promoted.py` pins 18 nodes in pairs to nine cores, with 32 logs. It gives the primary the load, kills it and one machine, slows another to half speed, promotes, and gives the standby the same load.
On 69cca767, with accounts that fitted the cache, one run each on a busy host:

| Requests a second | The machines with 4 logs; 5; 6, % busy | Write p99, ms |
| ---: | --- | ---: |
| 160,000 | 44 to 56; 50 to 57; 65 | 44 |
| 280,000 | 63 to 65; 78 to 79; **97** | **2,589** |

So one machine queued while the site as a whole had a quarter of its time left. The two machines with landers were about ten points busier than their like.

## Two more causes, from the full size

The second run at full size kept every host's counters. These are of 20 s of its promoted load, at 1.82 million writes a second.

| Calls between nodes | A second | MB a second |
| --- | ---: | ---: |
| Commits | 53,000 | 388 |
| Cold reads, from the holder of the block | 96,000 | 241 |
| Cold reads that decode from ten holders | 56,000 | **448** |

One node in a hundred was down, which explains about 10,000 of the last. The rest fits early hedges that spent their whole allowance, which was half as many calls again. That is an inference, since no counter tells the two apart.
Each such call brings 8 KB, where a plain one brings 2.5. The median host spent 38% of its time in Harbor and 33% in the kernel's threads, which carry those packets.

The other cause is noise. A lander on a host that had 14 to 26% of its time stolen committed in 100 to 300 ms at p99, and one on a calm host in 40 to 80. Stolen time lasts, so it can be avoided:

| Of 25 hosts, those with over 14% stolen in the rest of a run of 170 s | Primary | DR |
| --- | ---: | ---: |
| Any 25 | 7 to 9 | 8 to 10 |
| The calmest in its first 10 s | 3 | 3 |
| The calmest in seconds 30 to 60 | 0 | 0 |

## The design

| Question | Chosen | What lost |
| --- | --- | --- |
| Who publishes? | One node asks all, and writes one record. Weights then change together, and it can try a plan before any node acts on it. | Each node in its own record: a thousand writes a minute, each read by a thousand nodes, and a plan that shifts with each. Not built. |
| What is a machine? | The nodes of one host that may run on the same cores. | The kernel's boot id, which cloned virtual machines may share. |
| What is a log's load? | Its entries, bytes and reads. They are the same wherever it is. | Its share of its node's CPU. That has the node's landers and compactions in it, and falls as batches grow, so a move would change its own evidence. Not built. The price is that a costly script counts as one write. |
| What does a standby go by? | What its primary tells it. | Its own entries, which lack the reads. A standby that is fed only by another standby hears nothing, and places by count and cores. |
| When do new figures apply? | When they move nothing, or have for a while promised 15% to a busy machine. The wait grows fourfold each time. | A threshold in the plan alone: stolen time would move logs on every site all day. |
| What is noise? | Stolen time, which does not follow the node's own work. | The loop's delay, which a lander causes itself. The price is that only virtual machines have noise. Shunning still finds the rest. |
| Below level 4 | There is no map, and the same code then counts logs as 0.4.1 does. | A second planner. |

A plan for 1,000 nodes and 4,096 logs takes 1.4 to 2.7 ms on a busy host, and its map is 18 KB. The keeper makes at most a hundred calls a second.

**The plan by itself,** in `strains_test.cc`: 440 log-normal logs, on 100 machines whose power differs by a factor of three. The busiest machine has over 1.8 times the mean by count, and 1.14 after 97 moves.
When ten machines then die, their heirs make that 1.22, and 30 more moves 1.09. Those figures had holders at 30% of a node's mean, where the code now has 40.

**On one machine,** with equal logs, cold payments and 190,000 requests a second, in turns. The new build had earlier forms of the changes to hedges too. The host's load average was 130 to 340, so trust the shares and not the times.

| | 69cca767 | Placed by load |
| --- | --- | --- |
| The most logs on a machine | 6, 5, 6 | 5, 5 |
| The busiest machine over the mean | 1.28, 1.15, 1.28 | 1.16, 1.07 |
| Write p99 after 10 s, ms | 137, 1,163, 1,999 | 176, 108 |

The second old run left two logs on the slow machine, and the time limit cut the third new one. Four earlier runs at 150,000 gave 1.08 to 1.14, and a p99 of 58, 83, 92 and **2,589** ms. In that last one, four logs moved during the timed seconds.
With logs whose rates were as 1, 2, 3 and 6, the standby moved 11 logs before its promotion, and had 1.17 after it, with a p99 of 762 ms. That is one run, with no old build beside it.
**So the aim of 100 ms is not shown, and that of 1.15 only for equal logs.** No quiet machine was to be had.

## A tenth of the size

The first form of this (843f2917) ran once on 40 + 20 nodes and 30 noisy machines. **The promoted site's write p99 was 14.5 s.** Most hosts had three logs and 13 to 40% of their time left.
One had two logs, and as the load began its stolen time rose to about 60%. Its speed was a mean of 32 s, so it was relieved only after 21 s, and did 7,100 of its 10,000 writes a second meanwhile.

Now a rise in stolen time counts by 70% at once on a machine that has no time left, and a primary's overloaded node waits for no second reading. In a unit test a log then leaves within 4 s. That has not run on separate machines.
The price is that a load which flees the moves is chased every 4 minutes, and not every 15.

That run's standby also changed its map four times in 40 s, twice because a new keeper began with no rest. The pacing is only in the keeper's memory.

## A node that falls behind

In the second tenth, a host ran out of CPU and gave up no log. That was not traced there, but reading the code found two causes that fit.
A node that falls behind does less than it is asked to, so its logs lost weight, and it seemed to have room. And nothing but a sorting test and stolen time could make a machine count as slow.

Now each node reports how long its loop ran or waited for a core. Above 95% in two readings, its logs keep their weights, and it counts as slower for some minutes, unless a third of the machines are as busy, or its work explains it.
In a unit test, a node that can do two thirds of its load for no visible cause sheds a log within 8 s. **Its gain on real processes was not measured by itself.**
My first rule took a machine that was 88% busy as behind. An evenly loaded site at 80% then moved 25 logs in a simulated hour.

`bench/promoted.py --rate 190000`, now with reads, reproduces a collapse on a quiet machine. Seven whole cores can do about 210,000 a second, so no placement has room there:

| In turns, before the fix of withheld redirects | 87e98c56 | With this, [hot ranges](hot-ranges.md) and [slow proofs](slow-proofs.md) |
| --- | --- | --- |
| Write p99 after 10 s, s | 21.5, 15.1, 13.6 | 7.7, 6.3, and 4.0 in a run that failed |
| µs a request | 35.2, 34.5, 33.5 | 33.4, 33.1 |

In the failed run 6,412 of 3.4 million writes were refused, which was not traced. In the first old run, one node of the slow machine was shunned, and the other kept six logs.
Saturation makes batches large, so few proofs were left to save, and the profile is flat. The largest items of Harbor's own are the write buffers, at 6%, and `RecentKeys`, at 3%, which a flat table would mostly save.

## The tenth of 0.5.0

The primary had 40 nodes on ten hosts, DR had 20 hosts, and each site had 40 logs of 5,000 writes a second. In calm seconds write p99 was 45 to 60 ms. The whole run had 352 ms, and the promoted site about 3 s.
The two sites published 24 maps and handed logs over 177 times in seven minutes, counting shunning. The records have latency by client and writes by host, but neither by log. So a log that is named below is an inference.

| Seconds | What fell behind | Why | The moves |
| --- | --- | --- | --- |
| 0 to 20 | Host 7, with logs 6, 12, 23 and 28. Until second 6, also host 9. | Host 7 had 54% of its time stolen. Host 9 was slowed on purpose, and began with four logs. | They helped, but late. Host 9 was shunned and emptied by second 6, and host 7 emptied in seconds 17 and 18, when p99 peaked at 1.4 s. By second 22 it was 46 ms. |
| 38 to 46 | Host 8, with six logs. | It had 5% of its time left, against 31% before. Its writes were the same, but user time rose from 29 to 44%, and stolen time from 3 to 11%. | None was made. Earlier ones had brought it from four logs to six, so they hurt here. |
| 105 to 119 | Host 8 again. | The same: 4% left and 48% in user time. It began 5 s before a node was killed elsewhere. | No map was published. One node was shunned in second 114, and its logs 0 and 14 left by second 118. p99 peaked at 4 s then, and was under 200 ms two seconds later. |
| Promoted, 21 to 37 | Host 12, probably its log 7. Less so host 20, with four logs. | See below. | They hurt. |

What host 8 did with the extra time is not known. It came twice, 67 s apart, which would fit flushes or merges, and its repair read no more than usual. Hosts 1 and 3 also had six logs, and 30 and 45% left in the first of these stretches.
Hosts 7 and 9 had no logs from second 19 to the end, though little was stolen from host 7 for much of that time. So eight hosts did the work of ten.

On the promoted site, a map in second 8 moved log 26 to host 23, which had about 30% stolen. The next, in second 17, moved it on, and gave a log to host 15, which the first had emptied. Seven logs moved, and four hosts ended with four logs each, where none had begun with more than three.
Each took 0.3 to 0.6 s to open and 0.2 to 0.5 s to replay, so cold heirs explain about a second. Host 20 then had 20% stolen and 12% left. It did 18,200 of its 20,000 writes a second, and caught up after second 30. That fits one client's p99 of 2 s.

Log 7 was [handed to host 17 and straight back](bugs/logs-handed-back-and-forth.md) in second 20, and was open again 0.5 s later. Yet host 12 took only 65,000 of its 100,000 writes in the next ten seconds, and host 17 sent 12,900 redirects.
The other client's p99 jumped to 8.4 s in second 29, so those writes had been due since the bounce. **Why they waited 8 s for an open log was not traced.** It may be the server's redirects or the client's way of following them.
The clients' hosts had 31 and 48% stolen, but over 30% left, so they do not explain it.

What to try next, in this order. No threshold was changed, since one run cannot show that another is better.

1. Hand a log away and straight back under a deep pipeline, and find the 8 s.
2. Record writes and latency by log, and flushes and merges by second, to explain host 8. Find out why the keeper published nothing while that host was full for 13 s.
3. Replay this run's stolen time through the keeper in a unit test, and count moves. On the promoted site it rose with a host's own load, from 1 to 20% on host 20. The design assumes that it does not, and so may chase its own moves.
4. Run the same load with the map fixed after its first seconds. Only that shows whether later moves gain anything.

The first found [a fault in the server's redirects](bugs/redirects-take-a-round-trip-each.md). The last two were tried in a model, which [changed the keeper](keeper-on-noisy-hosts.md).

## Hedges

| Change | By itself |
| --- | --- |
| No early hedge if the node's own timer is 0.5 ms late | At 150,000 a second, with cores 60% busy: 408 and 439 decoding calls a second, against 844 and 1,102. |
| A coded hedge's call counts as four | Where one first reply in eight is 60 ms late, in simulation: 0.37 bytes more for each wanted, against 1.40. |
| Sixteen hedges are kept for reads that are 35 ms late | Without it, the smaller allowance went on the ordinary tail, and a paused holder cost 100 ms. |

The first alone would not have helped at full size: a loop was 0.8 ms late at the median, and the other reads would still have spent the allowance.

## What failed

- **A machine's limit as the sum of its nodes'.** Three and three logs then strained a node no more than three and two, so the plan still made machines of six. Nodes side by side now count for 1.1 cores each, and one alone for 1.3.
- **Doubling the hedges' delay while the allowance is low.** The tail still spent it.
- **Counting only the nodes' CPU** would have told the full-size standby that it had enough cores. Its kernel used nearly as much again.

**Wrong guess:** that placement was the whole cause. It is on one machine, where packets are cheap.

## Left

- A slow machine is found only once it has work, and a busy log takes 2 to 3 s to hand over. Its queue grows meanwhile.
- A half-speed machine gets no logs, where it could carry half a share. That is 5% of the site.
- Heirs are chosen one log at a time, so uneven logs need a few more moves after a failure, and a log sometimes moves twice.
- The test of speed sorts numbers. Whether that predicts a server's cost on different processors is not measured.
