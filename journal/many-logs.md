# Ten logs a node, and 4,096 in a site

**Problem.** Tidewater needs about 4,096 logs on 400 + 200 nodes, so that a dead server has ten heirs. At 0772e317 that many had never started, and ten logs a node cost 1.8 times the CPU of one.
On separate machines with 256 MiB a node, 410 logs on 40 + 20 nodes had a write p50 of 400 ms, against 50 with 40 logs.

**Result: a partial miss.** 4,096 logs now start in 63 s with the data in memory, and an idle node's ten logs cost 1.1 times one. Their restart misses its 90 s, and under load they cost 1.6 times, against an aim of 1.25. So `init` still makes one log for each node.

## Starts

We counted calls and dials by method, which `/metrics` now shows. With 820 logs on 80 + 40 nodes and 12 busy cores, a restart sent 2.2 million reminders and made 49,000 calls to etcd.
At full size, the primary's etcd took 990 s of CPU in 111 s, while 14 logs opened.

| What grew | Cure | What it gave |
| --- | --- | --- |
| An heir's collection asked for reminders every 0 ms, and its lander obeyed until the log opened. | The interval doubles, up to 2 s, until the owner asks. | The primary's reminders at that restart: 1,497,000, then 24,000. |
| A new log went to the lightest node, so each claim shifted the whole plan, and nodes raced through it. | A log that never had an owner goes by its number. Stand-ins wait longer among thousands. | With the next two rows, that etcd took 392 s while all logs opened. |
| Each log claimed, moved its pointer and looked at etcd's past in calls of its own. | A node has one such write under way, and merges those that wait. Equal looks of one turn are one. | A restart of 820 logs made about 390 writes to etcd on the primary. Each log used to make two. |
| Each log went through all members twice a second, and at each change of the view. | It looks only when a member's record has changed, or at those that are absent. | Found by reading, and not timed alone. |
| A holder made two folders for a log, with three syncs, while its journal waited. | One folder and one sync. The tables' folder comes with the first table. | Making folders was 22% of a start's profile on 20 + 20 nodes, and 1% at full size afterwards. The two disks differed. |
| When all nodes were late, each asked seven fellows four times a second. | In a site of over 64 nodes, it then rests for a second. | 1.36 million such calls at full size, and then under 0.5 million. |
| Logs were made once most nodes had joined, and 1,067 were then handed over. | A new site waits 25 ms for each listed node after the last join, unless all have joined. | 397 were handed over, in a run with the data in memory. |
| Heirs and shippers asked a closed stream, a holder that was starting or a closed sink 5 to 20 times a second. | Among many logs the pause grows to an eighth or a tenth of the wait so far. | Not timed alone. |

The first six rows together took 820 logs from 23 s to start and 45 s to restart, to 15 and 19. Those are single runs on a shared machine.

**The invariant** of merged commits is that of [marks](marks.md): a part keeps all its conditions, including the contents of etcd that its node had joined when it asked. If any part's conditions fail, each goes alone.
So etcd sees only what single commits could have done, and no Spin model changed. `MergedClaims.*` tests it.

### At full size

Each row is one run on 32 cores. "Withheld" is how long the cores waited for their host during that benchmark, other runs in it included. With 4,096 logs a start ends when `harbor up` returns, which needs a watermark for every log.

| Nodes; logs | Cures | Data; withheld s | First start | Restart |
| --- | --- | --- | --- | --- |
| 400 + 200; 4,096 | Reminders, merged writes, members, folders | One disk; 38 | 14 openings at the primary after 111 s | Not comparable, since few logs existed |
| | All but the last two rows | One disk; 1,560 | Logs were still moving after 141 s | 121 and 853 openings after 141 s |
| | All | Memory; 207 | 63 s | 3,786 and 4,555 openings after 111 s |
| 400 + 200; 400 | All | One disk; 207 | 18.1 s | 30.8 s |

**On one disk, a restart waits for the journals.** A DR node replays about 1,000 new files, with a sync for each, and hardly any DR log opened in the first 80 s.
**In memory it waits for cores**, which were 96% busy while the primary opened about 60 logs a second. It made 181,000 connections, against 80,000 with 400 logs, and etcd took 606 s of CPU.
Nodes that start late are marked down, and their logs then move twice. A node had 12 threads and 60 MiB. 667 + 333 nodes were not run again.

In the simulator, a standby with a log for each node made these calls for each node in 10 s. The run took 24 minutes of CPU and 13 GB, so 5,000 nodes were not tried.

| Nodes | Start | Promotion | `recover` |
| --- | ---: | ---: | --- |
| 500 | 558 | 313 | 432 |
| 2,000 | 558 | 314 | 579, in the 16 s until every log had opened |

The last figure is of a later run, since most logs had not opened after 10 s. They had fenced their extents, and were probably waiting for the census, whose batches are a second apart at that size. That was not traced.

`harbor chaos` passed once on 160 + 80 nodes with 160 logs: three rounds, 29 faults of 15 kinds, and 57 handoffs. That seed drew no `kill`.

## Under load

The profile of ten logs was that of one, with a little more of everything. The counts showed more: under a slow commit, each primary node made 65 commits a second in its logs' own stripes, where 5 were due.

| Cause | Cure | What it gave |
| --- | --- | --- |
| After a commit that outlasted the tick, a node's logs were due on different ticks. Each counted as a batch with no company, so the rest looked like lone clients. | A batch does not count while another log is committing. | With the next two rows, on 16 + 16 nodes: notes of commits fell from 1,783 a second to 695, the primary's CPU from 64 to 60 µs, and write p99 from 68 to 52 ms. |
| A lander held 1/16 of the memory. By calculation, 160 logs at 500 writes a second need 16 to 24 MiB. | It holds 512 KiB for each log, up to a quarter of the memory. On a primary, such logs store every second. | |
| When both streams were late, every log committed by itself, which made the disks later. | A node with four or more logs waits three times as long on the primary, and twice as long for the peer. | |
| An idle log stored its heartbeats every 2 s: 32 appends on DR. It also collected and checked in twice a second. | Such a node's logs store heartbeats every 16 s, collect every second, check in every 2 s, and beat together. A lander commits small leftovers again, so they pin no extents. | An idle node with ten logs took 1.37% and 1.98% of a core on the two sites, against 1.25% and 1.79% with one. Before, the ratios were 1.34, and 1.65 with five logs. |
| A standby that has its primary as a peer, as after a switchover, probed it seven times a second for each log. Each probe made the primary store and prove its ownership. | Every 2 s, for such a node. | Found in the simulator: 13,500 probes and 81,000 proofs' calls in 16 s for 120 logs. |

The benchmark had a connection for each log, and another to measure its lag. A cluster client has one for each node, so `harbor bench --by-node` does too. With both at once, the primary took 74.5 and 66.9 µs. The row `logs` reports both ways.

### Results

`bench/targets.py mixed logs --seconds 12 --fill 0.3 --no-check` on 32 cores: 32 + 16 nodes at 160,000 mixed requests a second, one run each. The first row ran for 15 s on another machine.

| Logs | µs a request: primary; DR | Worst lag p99, ms | Write p50; p99, ms |
| --- | ---: | ---: | ---: |
| 320, before these cures | 99; 32 | 122 | 29; 69 |
| 320 | 85; 28 | 162 | 58; 162 |
| 320, with `--by-node` | 68; 34 | 135 | 23; 74 |
| 32 | 49; 15 | 81 | 11; 39 |

So ten logs cost 1.74 times as much as one, or 1.58 with the same connections. On a host that withheld a tenth of the CPU, those were 1.75 and 1.56, with lags of 182 and 236 ms against 164.
**With a connection for each log, writes were slower than before in both runs.** Changes to the tick came in between too, and the cause was not traced.

What is left is paid for each batch. A log has four requests in a tick, and each such batch is a job, a piece in two streams, a receipt and an answer about lag. Tiny batches are also compressed up to three times. No one function had over 1 µs of the excess.

With ten logs a node on 20 + 40 nodes, the worst lag after a kill was 403 ms for a primary's owner, 358 for one that was a lander too, 334 for a DR owner and 273 for its lander. That host withheld CPU.
On separate machines, 410 logs took 112 µs a request where they had taken 149, but with four times the memory and with shared connections. The lag was 1.6 s after a kill, and 3.3 s after a machine fell silent.
Takeovers there took 0.4 to 2 s. Some heirs got four or five of 40 logs and then handed some on, probably because the plan for a dead node's logs still shifts as claims land.

## Wrong guesses, and what was left

- **That the lag of 508 ms came from each log's own timers.** With three times the fill, and before any change in the table above, it was 122 ms. A journal with hundreds of copies grows its files during its first two laps, and each such write allocates blocks. That shows in the profile, but we did not prove that it caused the lag.
- **That handshakes would limit the start again.** libcrypto had 5 to 11% of it.
- One `syncfs` would replace a replay's hundreds of syncs. It was not tried: some file systems ignore it, and older kernels hide its errors.
- Marks cost about 5 µs a request more with 320 logs than with 32. Rarer marks would let disks forget more unnoticed, and their rate is bounded for the site, so at full size they are 0.3 µs.
