# Runs on separate machines

## A tenth of the size: 0a7ac44 beside a12d0b9

One run each of `testing/fleet`, on the same 22 virtual machines. [Scale](results-at-scale.md) has the set-up and the table. The median host had no CPU stolen, and the worst 4%.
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
