# 600 nodes on one machine

**Question.** Does any cost for each node grow with the cluster? A design limit should show here,
before separate machines are spent on it.

**Method.** `harbor up --primary 400 --dr 200`, against `--primary 40 --dr 20`. Both have one log for
each primary node, and get 10 writes a second for each log from `harbor bench`. The figures are from
`/proc`, over 6 to 8 s, as median / most. One run each, under `nice`, on 32 cores shared with other
work: the load average was 120 to 360, so latency and lag say nothing about Harbor.

| For each process | Primary, of 40 | Primary, of 400 | DR, of 20 | DR, of 200 |
| --- | --- | --- | --- | --- |
| CPU when idle, % of a core | 0.7 / 1.0 | 0.8 / 1.5 | 1.4 / 1.6 | 2.2 / 3.0 |
| CPU under load | 2.9 / 3.1 | 2.5 / 3.1 | 8.0 / 8.5 | 4.0 / 5.0 |
| Anonymous memory, MiB | 4.9 / 5.1 | 5.9 / 7.6 | 6.2 / 6.8 | 7.4 / 12.7 |
| Threads | 7 / 7 | 7 / 8 | 7 / 9 | 7 / 8 |
| Sockets | 40 / 54 | 55 / 132 | 84 / 105 | 113 / 331 |
| etcd member: CPU | 1.5 / 1.9 | 1.8 / 2.3 | 1.6 / 1.7 | 2.5 / 2.6 |
| etcd member: memory | 38 / 40 | 96 / 97 | 35 / 35 | 75 / 127 |
| etcd member: sockets | 50 / 63 | 432 / 480 | 44 / 60 | 65 / 912 |

Ten times the nodes cost a typical node at most 1.6 times as much of anything. DR's CPU under load
probably fell because a starved machine makes larger batches. One DR node asks every owner how far its logs
are complete, so its sockets follow the node count. So do etcd's, at least this soon after a start;
we did not wait to see idle ones close.

**Failures.** The pair was up in 22 s. Under load we killed two primary nodes and four DR nodes at
once. Exactly those six were marked down, and their logs were open again in under 4 s. Of 180,000
writes, 21 had an unknown outcome; the other 179,979 were covered, and all read back from DR.
`harbor status` answered in under 3 s, on one screen, and the dashboard showed all 400 nodes.

**Oddities.** Status warned that a disk would fill, because all nodes shared one disk with other
work. It also counted up to 38 logs as not surveyed. Those had been open for just 60 s, a tenth of
the repair delay, when a log's ledger reassesses holders that are not members and says "not surveyed"
until its next tick. That is from reading the code, not from a second run.
