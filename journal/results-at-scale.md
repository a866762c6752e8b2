# Results on separate machines: 0.1.0, and early in 0.2.0

[Performance](../docs/reference/performance.md) has the current figures.

The target is 400 primary servers and 200 DR nodes at 2 million writes a second. For rebuilds on 20 machines see
[repair](results-repair.md#lag-during-a-rebuild), and for 8 TB a node, [capacity](../docs/operating/capacity.md). Each figure here is from one run.

[`testkit/fleet`](../testkit/fleet/README.md) runs such a test on your own machines.

## A tenth of the size

Commit 0a7ac44 and release 0.1.0, on the same virtual machines of 4 cores: 40 primary nodes on 10, 20 DR nodes on 10, and 2 for clients. `storage.memory` is 256MiB,
and the link 200 Mbit/s. After a fill of 12 million writes, 200,000 requests a second are offered for 120 s, a tenth of them payments. One machine of each site runs at half speed.

| Milliseconds, unless stated | This release | 0.1.0 | Aim |
| --- | ---: | ---: | ---: |
| Worst log's lag: p50, p99 | 77, **693** | 86, 1,858 | p99 of 200 |
| Lag per write, p99 | 116 | 118 | 120 |
| Write p99 | 885 | 170 | |
| Worst lag when a DR machine loses its disks; goes silent; returns | **502**; **1,103**; 142 | 512; 2,143; 365 | 250 |
| When a primary server is killed; a machine goes silent | **571**; **1,165** | 578; 2,605 | 400; 1,000 |
| Server CPU a mirrored write, µs | **118** | 111 | 32 |
| Promotion with a DR machine down, s | 1.3 | Not run | 10 |
| Then, on 36 cores: requests a second; write p99 | **103,000**; **29,622** | Not run | 200,000; 150 |
| Writes read back from DR | All 40.9 million | Not run | All |

![The worst log's lag on both builds](images/fleet-run.png)

The rest of this page is of release 0.1.0.

## The machines

Virtual machines with AMD EPYC cores and the release bundle. Their network is tunnelled in software, with a least round trip of
1 ms, and the tunnels take much of the CPU that is used. Speeds vary between runs, and processors by up to a factor of 2.

| For the full run | Machines | Nodes on each |
| --- | --- | ---: |
| Primary | 40 of 8 cores | 10 |
| DR | 50 of 8 cores | 4 |
| Load, etcd and operators | 18 of 2 or 4 cores | |

The link is 40 ms and capped at 2 Gbit/s, of which the load needs 0.8. Clients use TLS. All settings are the defaults.

## The full run

The pair starts with 133 GB of incompressible data. Each of 12 machines runs:

```sh
harbor bench -c primary.toml --rate 2000000 --seconds 602 --burst-ms 5 --clients 12 --client I --start-at START --record I.rec
```

| Second | Fault |
| --- | --- |
| From 60, every 15 | A DR machine loses its 4 nodes and their disks, and they are evicted 3 or 4 s later. 4 machines are destroyed. On 31 the nodes are killed and wiped; they rejoin five machines at a time. |
| From 67, every 40 | A primary server is killed, and restarted 20 s later. |
| 290 to 300 | A primary server is paused. |
| 370 to 400 | The link is cut. |
| 600 | The whole primary is cut off, and 4 more DR nodes are killed. DR is promoted two seconds later, and read back while they stay dead. |

It was run twice, on different machines; the second set needed a fifth more CPU for the same load. **The second run lost data** on DR, through a
[bug in compaction](unfinished-tables.md) that is fixed since. The fix has run only at [a fifth of this size](#the-same-on-120-nodes).

| What | Commit 42dfa14 | Commit 2d61f3a | Target | Met |
| --- | --- | --- | --- | --- |
| Writes acknowledged, of 1,204,000,000 | All but 10,000 | All but 10,200 | | |
| Covered writes read back | All 1,200,935,646 | 399 logs of 400; one gave errors | All | **Once** |
| Worst log's lag, steady: p99, max ms | 181, 223 | 173, 243 | p99 250 | Yes |
| During rebuilds | 213, 526 | 468, 718 | p99 250 | **Once** |
| The same, with planned handoffs | 380, 880 | 520, 1,058 | | |
| Lag per write, p99 ms, in four parts of the run | 95 to 115 | 98 to 172 | 150 | **Once** |
| A DR machine killed, 28 times: median, max ms | 545, 1,512; one over 1 s | 749, 1,625; three over 1 s | 1,000 | **Not always** |
| A primary server killed, 13 times, ms | 348 to 560 | 407 to 923 | 1,000 | Yes |
| A DR machine destroyed, 4 times; a server paused, s | 2.2 to 2.4; 2.0 | 2.3; 2.0 | 3 | Yes |
| A primary server returns, ms | 380 to 560 | 180 to 560 | | |
| Five DR machines rejoin, ms | 560 to 1,400 | 920 to 1,390 | | |
| MB/s rebuilt while repair reads: mean, median | 620, 697 | 582, 632 | 556 | Yes |
| A helper's reads over five rebuilds, against the mean | | 0.85 to 1.18 | Even | Yes |
| Catch-up, during a rebuild | 19 s, or 2.6x | 19 s, or 2.6x | 2x | Yes |
| Write p99 with the link cut; in the 30 s before, ms | 26; 25 | 27; 33 | Within 10% | Yes |
| DR disk for each byte kept, after the first checkpoint | 1.41 | 1.40 | 1.5 | Yes |
| Promotion; and then a write and a read on every log, s | 0.6; 2.9 | 0.9; 3.9 | 10 | Yes |
| Worst log's lag over an 80 ms link, 25 s with no fault: p99, max ms | | 274, 372 | | |

| Commit 42dfa14 | Commit 2d61f3a |
| --- | --- |
| ![Lag, writes, repair and backlog over the first run](images/full-run.png) | ![The same over the second](images/full-run-slow.png) |

- Writes that got no answer were in flight to a server that died or was paused.
- Repair was reading in 410 and 428 of the 600 seconds. Its rates leave out the cut and the catch-up.
- A fault's figure is the most in the 3 s after it, or 6 s if a machine was destroyed. The rebuild rows leave out those seconds, and the cut with its
  catch-up. The first also leaves out 2 or 3 s after a node returns, when logs are handed to it.
- The second run met the rebuild target until second 300. Then compaction of the initial data was due, and six DR machines kept trailing the others.
- The slowest kills came 3 s after five machines had rejoined. Why logs are slow on such machines for a second is not known.
- The backlog is unknown in parts of the cut, because a log's new owner could not ask for its watermark.

## The same on 120 nodes

Commit d63ed86, with 80 primary and 40 DR nodes on 28 machines, at 400,000 writes a second. A DR machine of 2 nodes was lost every 30 s; the other faults
were as above.

| What | Measured |
| --- | --- |
| Worst log's lag, p99 ms: steady; during rebuilds; with planned handoffs | 172; 184; 218 |
| Lag per write, p99 ms | 111 to 126 |
| A DR machine killed, 15 times; a primary server, 13 times, ms | 443 to 828; 418 to 564 |
| A DR machine destroyed, or a server paused, s | 2.1 |
| Catch-up; promotion | 2.6x; 0.6 s |
| Covered writes read back | All 239,597,550, but one log's only after the 4 killed nodes had returned |

The last rebuild was still running when those 4 were killed, so 0.3% of the stripes had five blocks out of reach, which is past the code's tolerance.
Reads of them gave errors until the nodes returned. Before that, no stripe had fewer than 11 blocks.

## Work for each node

At 5,000 writes a second for each log and two logs for each DR node, over 10 s with no fault. The 120 and 600 columns are means of all nodes, with about
1 GB stored on each. The others are of a few nodes, with less data and older commits.

| | 60 nodes | 120 (d63ed86) | 200 | 600 (2d61f3a) | 1,000, at 750 a log |
| --- | ---: | ---: | ---: | ---: | ---: |
| Primary: CPU, % of a core | 23 | 26 | 23 to 32 | 24 | 6 |
| Peak memory, MiB | 77 | 278 | 85 to 111 | 279 | 36 |
| Sockets | 78 | 48 | 34 to 45 | 46 | 63 |
| TCP segments sent a second | 7,000 | 4,500 | 6,900 | 5,200 | 900 |
| DR: CPU, % of a core | 30 | 36 | 23 to 33 | 37 | 19 |
| Peak memory, MiB | 198 | 450 | 156 to 184 | 451 | 42 |
| Sockets | 119 | 124 | 120 to 178 | 136 | 179 |
| TCP segments sent a second | 14,800 | 10,100 | 9,100 | 10,500 | 5,300 |
| Busiest etcd member: CPU, % of a core | | 5 | 5 | 6 | 4 |
| Memory, MiB | | 81 | 103 | 189 | 267 |

During a rebuild a DR node talks to all others, so its sockets then grow with the cluster: 181 on 120 nodes, and 442 on 600.

## 1,000 nodes

667 primary nodes in 7 racks and 333 DR nodes in 11, on 73 such machines, with default settings on commit ff76468. DR was current 18 s
after the start. At 500,000 writes a second, in bursts every 40 ms, a rack of each site was cut off for good.

| Rack | Nodes | Worst log's lag |
| --- | ---: | ---: |
| DR | 41 | 3.4 s |
| Primary, 20 s later | 96 | 2.8 s |

With both racks still away, DR had all 34,862,162 acknowledged writes.
