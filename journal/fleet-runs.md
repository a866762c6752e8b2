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
