# Forty minutes of rebuilds in a row

The brief's first failure is a rebuild that starves shipping. Harbor had never run one for longer than a minute.

## The questions, written before the machines were borrowed

One machine cannot answer them, since its nodes share one disk and one page cache, and have no network card to fill. A rehearsal there showed only that the schedule works: its rebuilds took 6 to 10 s.

1. With capped cards and disks, and a killed owner on the primary each minute, does the worst log's lag stay under 200 ms at p99 while one rebuild follows another?
2. Do the primary's kept log and etcd's file stay flat?
3. Does each rebuild keep the pace of 8 TB in 4 hours on 200 nodes, which is 2.78 MB a second for each node?

The smallest cluster for that has 18 DR machines of 2 cores, 6 of 3 cores for the primary's 18 nodes, and a client.

## The run: 080478c7

One run of 2,400 s by `testkit/fleet --depth`, on `rs(10,4)` at both sites, with 36 logs and 22 to 27 GB of data. Cards were capped at 1 Gbit/s, disks at 119 MiB/s, and the link at 200 Mbit/s with 40 ms.
A DR node had 2.7 to 4.9 GB, which is less than its memory, so its blocks were dropped from the page cache every 5 s. Nine rebuilds ended, and 39 owners were killed.

**The primary was too small, so this run does not count against the target.** At the planned 90,000 requests a second its hosts had 8 to 16% of their time left, so I began again at 45,000. They then still had only 12%, and 1.8% of the writes were never acknowledged.

| | Measured | Target |
| --- | ---: | ---: |
| The worst log's exposure: p50; p99; max, ms | 18; 58; 1,663 | |
| Its lag by any node | 53; 149; 2,682 | p99 200 |
| By its owner | 272; **2,395**; 5,412 | p99 200 |
| A write: p50; p99 | 504; **110,100** | |
| The primary's kept log: the most in the first and last eighth, MB | 580; 496 | Flat |
| etcd's file on DR; on the primary, MB | 14 throughout; 13 to 15 | Flat |
| A rebuild's pace, in times the goal: the slowest; the median | **0.25; 0.31** | 1 |

1. **Repair did not starve shipping.** DR's commits took 8 ms, and 33 at p99, and its hosts were idle for 62% of the time. But repair was slow, so this was an easy case. Exposure is below half the round trip's 20 ms in the median since a batch leaves before its replies, which were late.
2. **The kept log and etcd are flat.**
3. **The pace is missed, by three times.** A DR node read 10 to 13 MB/s, near repair's floor, while its disk allowed 125. Repair halves its rate while the lag is over 150 ms, and that lag was the primary's own: a batch waited 127 ms there for its commit.
   [Repair now yields only to lag that it adds](repair-pace.md), which has been simulated and not run here. A node also read 7.6 bytes for each that it rebuilt, not 4.75. Half of DR's bytes were history, and I guess that its extents lack the tables' piggybacks.

**Not traced: a request cost 281 µs,** three times a tenth's. Every payment missed the cache, rows were read from capped disks, and three nodes shared three cores. On one host Harbor took 1.45 cores, etcd 0.38, and the tunnel and its helpers about 1.
That host asked holders to vouch 2,100 times a second, beside 228 appends, and sent four times as many bytes to [warm heirs](warm-heirs.md) as to its landers.
This build also [withheld `MOVED`](bugs/moved-is-withheld-from-a-busy-client.md) from busy clients, which may explain the writes' p99.

No answer was wrong. The writes were not read back from DR. They cost 54 core-hours.
**My mistake:** after the first restart I saw that the primary was still full, and let it run. A rerun needs twice the primary's cores.
