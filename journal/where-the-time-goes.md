# Where the time goes at full size

The user asked for one table of the main job at full size before choosing what to speed up, and again after each big change.

## The questions, written before the machines were borrowed

One machine cannot answer them: its nodes share one clock and one disk, loopback costs little, and nothing steals its cores. A tenth has too few hosts for the tail, which was a half to a third of the full size's there.

1. What is the [exposure](measuring-exposure.md) at full size? It has only been modelled, at 278 ms.
2. Do the worst ticks follow the stalls of a log's owner, as the model says? That decides between shipping before replies and more hedges on DR.
3. Are the hosts computing, sending, on disk or waiting, and what does a profile show where packets are dear?
4. What is the promoted site doing when its write p99 is 19 s?

The cluster is as in [the last full run](fleet-runs.md#the-full-size): 100 machines of 4 cores, 100 of 3, and 16 of 4 for clients. The run is shorter, and has no reads, so that it compares.

## The first table: bfdb40d8, before any change to shipping

One run of 170 s, by `testkit/fleet`: 400 + 200 nodes, 2 million mixed requests a second, 40 ms and 2 Gbit/s, a tenth of the hosts at half speed, and seven faults.
**These machines were far noisier than the last run's.** The median host had 9% of its CPU stolen, a tenth had over 26%, and the worst 59%. 0.4.1 was not run on them, so nothing here says that this build is slower than that one.

### Beside the limit

| ms | Typical (p50) | Slowest 1% | The limit | How the limit is counted |
| --- | ---: | ---: | ---: | --- |
| **The worst log's exposure** | **209** | **2,937** | 25 | Half of the link's round trip, 20. One round trip inside DR, 2. One sync on a calm host, 3 at p90. |
| One write's exposure | 52 | 254 | 25 | The same. |
| The worst log's lag, by its owner | 455 | 3,117 | 46 | That, and the way back to a client. |
| A write | 93 | 1,442 | 7 | A round trip to the owner, one to its holders, and a sync. |
| A write on the promoted site | about 2,500 | 25,952 | 7 | The same. |
| Server CPU a request, µs | 87 | | 14 | The sum of each stage's floor, which a study guessed. |

So the typical moment is eight times the limit, and the aim of twice it is 50 ms. The offered load was acknowledged until the disaster, and no answer was wrong.
The disaster left 3,119 acknowledged writes exposed. DR passed the read-back of 377 million writes, in 30 of 32 records; I stopped the other two to give the machines back, and did not read the fill back.

### Each phase

The job has no end, so its phases are the stages of a write. A node's figure is its mean over the run.

| Stage, ms | p50 | p99 | Half of the nodes | 90% | The last | Why the last was last |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Cold rows are read | 0.8 | 82 | 7 | 20 | 107 | 37% of its CPU was stolen. |
| A commit through a lander | 35 | 184 | 47 | 65 | 121 | It ran at half speed. |
| A stripe's commit on the primary | 23 | 99 | 28 | 41 | 100 | 37% stolen |
| One holder's sync there | 3 | 68 | 6 | 16 | 34 | 26% stolen, and 16% idle |
| From a batch's first entry until it leaves, its commit included | 35 | 188 | 45 | 66 | 228 | 37% stolen |
| The trip to a lander on DR, and back | 86 | 426 | 95 | 120 | 164 | 23% stolen, and 15% idle |
| The trip to the log's owner on DR: one batch in 800 | 150 | 1,590 | 153 | 268 | 1,486 | It waited for that owner, with 46% stolen. |
| A stripe's commit on DR | 20 | 164 | 42 | 69 | 243 | 28% stolen |
| One holder's sync there | 2 | 58 | 3 | 13 | 50 | 46% stolen |

| The run's own phases, s, by the 16 clients | Half | 90% | The last |
| --- | ---: | ---: | ---: |
| Start, until DR is current | 14 | 17 | 17 |
| Opening 400 million accounts | 78 | 89 | 119 |
| 400 million writes, 1,000 in flight for each log | 83 | 98 | 110 |
| Reading back | 142 | over 150 | over 150 |

### What the machines did

| % of the cores' time: the median host; 90% | Primary | DR | DR, promoted |
| --- | ---: | ---: | ---: |
| Computing, in programs | 24; 29 | 14; 19 | 30; 35 |
| In the kernel, which is mostly sending | 33; 37 | 29; 37 | 41; 44 |
| Of those two, Harbor and etcd | 31; 37 | 19; 25 | 38; 44 |
| Waiting for the hypervisor | 9; 26 | 9; 28 | 8; 22 |
| Idle, with the disk busy | 3; 4 | 4; 6 | 1; 2 |
| Idle, waiting for others | 27; 45 | 39; 54 | 18; 39 |
| Mbit/s sent | 221; 253 | 132; 235 | 149; 188 |
| Stalls of 20 ms or more, a minute | 2; 43 | 1; 42 | 4; 32 |

In one primary host's profile, the network's tunnel and its kernel workers took about 19% of the cores, and Harbor's own time in the kernel 16%. No function of Harbor's took over 1.4%.

### Why the worst moments were worst

Each tick of 10 ms goes to the first cause that fits. The figure in brackets is how often it fits 15 s later, by chance.

| % of the ticks | The worse half | The worst 10% | The worst 1% |
| --- | ---: | ---: | ---: |
| A scheduled fault, or a return | 14 (14) | 35 (19) | 15 (62) |
| The log had just moved | 3 (0) | 7 (0) | 0 |
| A core of its owner's host stalled | 1 (0) | 0 | 0 |
| A trip to its owner on DR took as long | 15 (1) | 28 (0) | 85 (0) |
| A trip to a lander on DR took as long | 60 (50) | 27 (10) | 0 |
| None of these | 6 (35) | 4 (71) | 0 (38) |

### The answers

1. **Exposure was 209 ms in the median and 2.9 s at p99,** where the model gave 278 for the p99. All of the worst 1% is one log, for two seconds of a stretch of seven.
2. **No: the owners' stalls explain almost nothing here.** The model has rare, long stalls. These hosts lose a little at every wake-up instead, so each is slow or calm for minutes. The tail is on DR.
   - **One batch in 800 goes to the log's owner on DR, and those make most of the worst ticks.** A log that has moved needs that owner before it can use landers, and no other node can stand in. The worst one had moved on the primary, and its owner on DR had 46% stolen.
   - **The 25 landers were placed without regard to noise.** A commit took 12 to 16 ms on those with up to 4% stolen, with a p99 of 40 to 80. On those with 14 to 26% it mostly took 26 to 41, with a p99 of 100 to 300.
   - **Landers commit back to back, one stripe at a time.** Commits a second, times their length, came to 1.0 on nearly every one. So a batch first waits for the commit before its own.
3. **They mostly wait.** Harbor used a third of the primary's cores and a fifth of DR's. A log has one batch under way, so it committed only 25 a second, and a write waited for two of those.
   The primary still sent 680 bytes of blocks for each write of 63, and the probes' proofs of ownership were its most frequent call, at 75,000 a second.
4. **The promoted site is short of CPU, and unevenly.** Harbor took 38% of the median host, and the kernel and tunnel another third. A cold read took 37 ms and a commit 97. Before the promotion, 11 hosts had no log and 46 had five or six.

**What that chooses.** It is the tail and the waiting, so: take DR's owner off the path, send to the quicker of two landers or to both, put landers on calm hosts, and then let a stream and a log have two commits under way.
Shipping before the reply is still needed, for the 3,119 writes and for real failures of an owner, but it will not move this table much.

**My mistakes.** The machines cost 208 core-hours. The fill took 200 s and I had allowed the hosts 120 to meet, which wasted about 25. The profiles of the promoted site never started. The first guess at the causes looked only for long stalls, and explained none of the ticks.

## A tenth of the size, after the first changes

Written beforehand. Commits now ship before their replies, late landers get early copies, relays answer for silent owners, and logs are placed by load. One machine has no noise of this kind, and its packets are cheap.

1. Do these lower exposure beside 0.4.1 on the same machines, and what do they cost in CPU, packets and write latency?
2. Is the promoted site's collapse seen at this size, and does placing by load end it?

The cluster is as in [the earlier tenths](fleet-runs.md#a-tenth-of-the-size-with-shared-streams): 10 machines of 4 cores, 20 of 2, and 2 of 4 for clients.

One run of 140 s each, the new build first, with six faults and no reads. DR's median host had 5% of its CPU stolen in the first run and 12% in the second, **which favours the new build.** 0.4.1 had the patch that tells its commits' times.

| ms, unless stated | 0.4.1 | 843f2917 | Target |
| --- | ---: | ---: | ---: |
| **The worst log's exposure: p50; p99; max** | 59; 305; 506 | **38; 111; 199** | p99 100; 200 |
| Its lag by any node: p50; p99 | 134; 599 | 70; 148 | p99 150 |
| By its owner | 134; 599 | 98; 434 | p99 300 |
| Worst exposure when a DR machine is lost, twice; goes silent | 450, 217; 506 | 145, 118; 134 | 200 |
| When a primary server is killed, twice; a machine goes silent | 367, 364; 165 | 147, 160; 124 | 200 |
| A write: p50; p99 | 53; 2,654 | 58; 244 | p99 60 |
| Server CPU a request, µs | 96 | 97 | 55 |
| MB/s on the link, of 25 | 12.9 | 18.6 | |
| Opening the accounts, s | 32 | 45 | |
| Promoted: write p99 after 10 s | 9,961 | 14,549 | 100 |

1. **Exposure fell to 1.5 times its limit in the median, and by nearly two thirds at p99.** The copies take 44% more of the link, and no more CPU. The writes are as slow as before: each takes about two trips to a lander, of 26 ms.
2. **The collapse is seen here too, and placing by load had not ended it.** Most hosts had a quarter of their time left. One rose to 56% stolen, did 7,100 of its 10,000 requests a second for the whole 30 s, and gave up no log.

DR had all 34 million covered writes of the new build's runs. Those of 0.4.1 were not read back. The machines cost 21 core-hours.

## The full size again

Written beforehand. Since the tenth, nodes choose the quicker lander and go around a slow sink, a change of term takes fewer commits, landers keep to calm hosts, heirs are kept warm, and reads are cheap. The first table's tail was ten times a tenth's, so only the full size can say:

1. What is left of that tail, and what makes it now?
2. Do these machines carry one read for ten writes?
3. Does a starved host of the promoted site now give up its logs?

The cluster and the schedule are those of the first table. A run of 50 s with reads follows.

**It did not run.** Links to three of the borrowed machines stayed dead, one of them a client, and after two minutes only seven of the 16 clients had seen DR current. I did not look into the other nine.
To replace those machines and begin again would have cost about 150 core-hours more, so I gave them back, after 85. The list of dead links was there before I started anything, and I should have read it first.

The same questions then went to a tenth, as far as that can answer them.

## The second tenth: ec5e83a9

One run of 140 s each on the same machines, 0.4.1 first this time. The median host had 10% of its CPU stolen in the first run and 9% in the second. In the second, one of the two clients had 48%, against 26%.

| ms, unless stated | 0.4.1 | ec5e83a9 | The same, 40 s with reads and no fault | Target |
| --- | ---: | ---: | ---: | ---: |
| **The worst log's exposure: p50; p99; max** | 64; 487; 761 | **37; 100; 187** | 33; 78; 141 | p99 100; 200 |
| One write's exposure: p50; p99 | 46; 176 | 33; 72 | 29; 56 | The limit is 25. |
| The worst log's lag by any node: p50; p99 | 196; 1,035 | 78; 169 | 81; 148 | p99 150 |
| By its owner | 196; 1,035 | 180; 866 | 190; 976 | p99 300 |
| That p99 before any fault | 420 | **794** | | |
| Worst exposure when a DR machine is lost, twice; goes silent | 168, 761; 502 | 111, 132; 187 | | 200 |
| When a primary server is killed, twice; a machine goes silent | 237, 749; 471 | 80, 120; 146 | | 200 |
| A write: p50; p99 | 87; 1,556 | 87; **2,818** | 83; 1,212 | p99 60 |
| A read: p50; p99 | | | 45; 229 | p99 25 |
| Writes of unknown outcome | 29,675 | 13,875 | | |
| Server CPU a write, µs | 94 | 97 | 98 | 55 |
| MB/s on the link, of 25 | 12.7 | 17.4 | | |
| Promoted: write p99 after 10 s | Not run | 7,668 | | 100 |

| ec5e83a9, by stage | p50 | p99 | Half of the nodes | 90% | The last |
| --- | ---: | ---: | ---: | ---: | ---: |
| A commit through a lander | 30 | 152 | 39 | 50 | 54 |
| A stripe's commit on the primary; one holder's sync | 22; 3 | 95; 63 | 28; 5 | 37; 15 | 41; 19 |
| The trip to a lander on DR | 75 | 175 | 65 | 81 | 85 |
| The trip to its owner on DR: one batch in 700, and in 125 on 0.4.1 | 84 | 303 | 89 | 162 | 178 |
| A stripe's commit on DR; one holder's sync | 9; 1 | 45; 19 | 23; 2 | 34; 3 | 38; 7 |

The median primary host computed for 27% of its time, was in the kernel for 30%, lost 6% to the hypervisor, and was idle for 34%. For DR that was 11, 23, 9 and 53%.
Of the worst 1% of the ticks, 30% were beside as long a trip to DR's owner (9 by chance), and 60% to a lander (63 by chance, so that says nothing).

1. **At a tenth, exposure is at its target, and 1.5 times its limit in the median.** The full size is unmeasured.
2. **Reads are carried at about the same CPU,** though that run had no rebuilds to pay for. They take as long as half a write.
3. **The promoted site still collapses.** Its slowest host had 10% of its time left, and only 14% stolen. That was not traced.

**The write's tail was worse than on 0.4.1 here, and better in the first tenth.** The noisy client may explain it, and so may a busier host: the busiest had 13% of its time left, against 19. Single runs do not rank them.
DR had all 42 million covered writes of the new build's runs. Those of 0.4.1 were not read back. The machines cost 21 core-hours.

## The third tenth

Written beforehand. A log now sends [batches ahead](batches-ahead.md), a stream overlaps slow commits on calm holders, an heir needs no owner on DR, probes ride on commits, and hot ranges are read from the owner's disk.
Each was timed in the simulator or on one machine, where packets are cheap and no core is stolen.

1. Do writes get quicker, and does exposure fall further, beside 0.4.1 on the same machines? What do the extra commits cost in CPU?
2. Does the promoted site now carry the load?
3. What do reads and encryption cost there?

The cluster is that of the earlier tenths.

Four runs of 140 s on the same machines, in the order of the columns, with six faults each. The first is main near 03ea0216, with the fix of repair's pace. The last is 35ed4191, which also [puts off dependent moves](bugs/logs-handed-back-and-forth.md). Neither was built with a profile.
**0.4.1 ran once, on slightly calmer machines, and single runs here differ by more than most of these changes.**

| ms, unless stated | New | 0.4.1 | New, with reads and encryption | Newest | Target |
| --- | ---: | ---: | ---: | ---: | ---: |
| **The worst log's exposure: p50; p99; max** | 49; 120; 266 | 48; 181; 348 | 38; **94**; 167 | 47; 155; **974** | p99 100; 200 |
| One write's exposure: p50; p99 | 35; 74 | 35; 95 | 32; 62 | 35; 79 | The limit is 25. |
| The worst log's lag by any node: p50; p99 | 81; 167 | 136; 455 | 73; 137 | 81; 185 | p99 150 |
| By its owner | 123; 491 | 136; 455 | 137; 343 | 113; 362 | p99 300 |
| Worst exposure when a DR machine is lost, twice; goes silent | 133, 127; 136 | 298, 348; 140 | 167, 136; 99 | 158, 133; 160 | 200 |
| When a primary server is killed, twice; a machine goes silent | 146, 208; 161 | 234, 157; 119 | 96, 116; 72 | 203, 974; 73 | 200 |
| A write: p50; p99 | 28; 352 | 49; 340 | 49; 188 | 30; 118 | p99 60. The limit is 7. |
| A read: p50; p99 | | | 25; 143 | | p99 25 |
| Writes of unknown outcome; a star includes a disaster | 250 | 31,300\* | 750 | 9,875\* | Fewer |
| Server CPU a write, µs | 93 | 95 | 96 | 96 | 55 |
| **Promoted: write p99 after 10 s** | **3,539** | 1,901 | Not run | **20,972** | 100 |
| Stolen CPU, %: the median host; the worst | 10; 37 | 7; 32 | 8; 38 | 10; 27 | |
| Covered writes read back from DR, millions | 84 | Not read | 68 | Not read | |

| The newest, by stage | p50 | p99 | Half of the nodes | 90% | The last | Why the last was last |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| A commit through a lander | 15 | 46 | 16 | 21 | 31 | It ran at half speed. |
| A stripe's commit on the primary; one holder's sync | 8; 1 | 33; 15 | 13; 2 | 18; 4 | 24; 16 | The same host |
| The trip to a lander on DR | 74 | 124 | 62 | 65 | 69 | The same host |
| The trip to its owner on DR: one batch in 1,400, and in 40,000 in the first run | 290 | 507 | 271 | 340 | 349 | Over half had no lander. |
| A stripe's commit on DR; one holder's sync | 9; 1 | 63; 24 | 28; 2 | 40; 4 | 41; 4 | 26% stolen |

The median primary host computed for 26% of its time, was in the kernel for 26%, lost 4% to the hypervisor, and was idle for 38%. For DR that was 13, 22, 12 and 47%.

1. **The median write takes 40% less time than on 0.4.1,** for the same CPU. In calm seconds its p99 was 45 to 60 ms. The rest of its tail is [stretches in which one host falls behind](placing-by-load.md).
   Exposure is lower than 0.4.1's at p99 and no lower in the median. It is no better than in the second tenth, and it met its target in one run of three.
   One kill of a primary server cost 974 ms and made 72% of that run's worst ticks. Batches had no lander then, and I did not trace why.
2. **No, and both runs were worse than 0.4.1's.** In the last, one host had about two thirds of its time stolen for all 40 s, and still had 7 to 14% idle. The slowest writes jumped from 2 to 18 s at second 20, just after four logs were handed over.
   The first run had such a jump too, of 8 s, after a log went away and came back. **So a move under a deep pipeline may stall a client,** in the server or in the benchmark. That is the first thing to trace.
3. **Together they cost no CPU that these runs can show.** With reads, the median write took 43 to 49 ms in place of 28 to 30, with and without encryption.

The machines cost 44 core-hours. The full size was not run, since a tenth still misses its targets.

## What stands in the way

| Gap | The measurement | The next step |
| --- | --- | --- |
| The promoted site, and a write's tail | One starved host, or one move, puts a few logs behind by seconds. Placement made about 170 moves in seven minutes, and some hurt. | Record latency by log. Bounce a log under a deep pipeline. Then [the trials of placement](placing-by-load.md). |
| CPU is 7 times its floor. | The kernel takes as much as the programs. A primary sends 12.5 bytes of blocks for each that is written, and more to warm its heirs. | Fewer copies in a log's own stripes, and compressing once. |
| Exposure's p99 is 4 to 6 times its limit. | Most of the worst ticks are trips to a lander on DR, whose commit has a p99 of 47 to 63 ms. | Trace the kill above. Then two halves and a parity across landers, which is untried. |
| A read takes as long as a write. | It waits for a commit as its proof. | Not designed. |
