# Starting hundreds of nodes at once

**Problem.** At 05096af, `harbor up` with 400 + 200 nodes was not up after 170 s on 32 idle cores, and had 430,000 sockets open. A site must come back after a power cut.

## How we knew

Joins, cross-checks and each node's looks at etcd's past made etcd late. A late call was abandoned and sent again, over a new connection. Every 5 s one more stand-in claimed each ownerless log, and tried again after 300 ms.
Every node also sorted all nodes for each such log at each change: one pass took 15 ms at 400 nodes, 110 ms at 1,000, and 1.5 s at 2,000 with 4,096 logs.

A study switched parts off, unsafely. Each row is one start of 160 + 80 nodes on four cores, stopped after 130 s.

| Build | Logs opened, of 320 | Claims tried, won | Failed etcd calls |
| --- | --- | --- | --- |
| 05096af | 99 | 5,325, 302 | 22,298 |
| No questions to all nodes | 53 | 13,750, 164 | 37,789 |
| No stand-ins | 146 | 1,028, 290 | 19,348 |
| A patience of 30 s for etcd | 252 | 3,568, 366 | 2,325 |
| Those two, and no cross-checks, nodes' checks, redials or falling back to etcd | 320, in 129 s | 1,377, 658 | 1,657 |
| All of these | 320, in 57 s | 1,047, 492 | 75 |

So the retries were the first cause, and [asking every node](census.md) the second. A restart also had etcd send 1.0, 3.9 and 17 MB at 20, 40 and 80 nodes, since each node read the view four times.

## What was chosen

| Part | Chosen | Rejected |
| --- | --- | --- |
| A late call to etcd | It goes on while other members are asked. Patience follows the delay of all answers, including those that nobody awaited. | Doubling the patience at each time-out: silence would then count as slowness, and a member that hangs would be left late. A probe of the member's progress needs another connection. |
| The view at a join | A relay gathers requests, and answers from a read of etcd that began after them. | Copying the relay's own view: it may be ahead of a restored etcd, and hide that from the node that joins. |
| Looks at etcd's past | The same, with the memories merged. If anything is amiss, each node asks etcd itself. So does each node before it joins. | Letting go of a record once the relay holds it and has checked its own memory: most records are replaced before then, and the argument rests on the relay's history. |
| Stand-ins | Two at a time, in turns, from a place among the ids that only the log decides. | Two fixed ones: a log would stay ownerless if they were cut off from etcd too. |
| Planning | Ordered sets, with the same result as before. The roots pace their batches of changes, since each batch makes every node plan. | One planner for all, which would be a new thing to fail over. |
| Founders | Each asks its next 8 listed nodes, the same at each try. | 32 at random: more dials, and a node got past a veteran by trying often. |

**The invariant.** A node lets go of a record, or joins by a view, only on a read of etcd that began after it asked. A relay adds nothing of its own, so the evidence is what it was.
No Spin model covers this; `Relays.*` tests it, and a third of the simulator's seeds run with one root.

## Results

The aims are 30 s for 400 + 200 nodes, and 90 s for 667 + 333. **Only the first start of 400 + 200 meets its aim reliably.** [Later runs](#what-a-restart-waits-for) follow these. Each row is one run of `bench/start.py` on 32 cores and one disk. The changes were measured together, and with the census tree, so no row tells what each gave.

| Build | Nodes | First start: s, connections, etcd calls | Restart |
| --- | --- | --- | --- |
| Just before 0169a86 | 400 + 200 | 25.2, 50,544, 21,414 | `up` returned after 47 s; not all confirmed at 50 s |
| | 400 + 200, under `perf` | 23.6, 45,196, 26,584 | Stopped at 30 s |
| | 667 + 333 | Stopped at 70 s, with all joined and 1,297 openings of 1,376 logs and streams | |
| 0169a86, on a host that withheld an eighth of the CPU | 100 + 50 | 9.0, 8,561, 6,283 | 7.2 s, 16,519, 8,179 |
| | 400 + 200 | 44.0, 62,747, 33,907 | Stopped at 70 s |
| | 400 + 200 | 33.0, 50,539, 25,027 | Stopped at 70 s, with 196 of 200 DR nodes joined |
| | 667 + 333 | Stopped at 120 s, with 544 of 667 primary nodes joined, and none of its logs open | |

0169a86 lengthens a connection's ping limit while handshakes are slow, has a shipper keep to the addresses that it chose, and has `harbor up` poll less. At 80 + 40 a restart then made 12,673 connections, not 14,132, which includes reading etcd's past over one connection.
**At full size it shows no gain.** The two builds ran on different hosts, so a loss is not ruled out.

A node had 10 threads and 34 MiB. In the profile, 30% of the CPU was the nodes' kernel time, 23% their libcrypto, 16% etcd and 10% Harbor's own code, in which no function reached 0.5%.
A restart takes over 100 handshakes a node even at 80 + 40, since a pair of nodes has a connection for each of three kinds of traffic, and a takeover uses all three. On one machine that fills the cores. Calls then time out, and extents move, which takes more handshakes.
The stall of the last row was not traced. 166 nodes found their disks slow in that run, and hardly any logged a failed join. A run with the data in memory would tell the disk from the relays.

From 100 + 50 to 400 + 200, a first start's connections grew as N^1.3 to N^1.4, and its etcd calls as N^1.0 to N^1.2. In the simulator, where work takes no time, with a log for each node and 10 s for each event:

| 250, and 1,000 nodes | Pairs that talked | etcd calls | Records that etcd sent |
| --- | --- | --- | --- |
| First start | 7,761; 31,986 | 3,879; 12,252 | 20,498; 101,333 |
| Restart | 8,580; 36,556 | 5,381; 27,525 | 88,233; 401,786 |
| A death | 2,731; 11,028 | 441; 459 | 48; 48 |
| A tenth lost | 4,883; 20,201 | 728; 1,835 | 1,149; 4,606 |

That took 7 minutes and 2.6 GB, and 5,000 nodes were not tried. With every node a root, `LargeStart.NothingGrowsMuchFasterThanTheSite` fails.

With all six members of etcd on one core of a busy machine, 80 + 40 nodes started in 10.6 s, and restarted in 15.2. With 30 busy loops on that core too, 60 + 30 had all joined after 85 s, but were not up.

## What a restart waits for

**At 400 + 200 it ends, and it waits for cores.** A build that logged each dial and each time-out by method showed no storm of retries. The only common time-out was that of newcomers' reports, which are held for 10 s by design.
The host matters more than any change below: "withheld" is how long the machine's cores waited for the host's, over the whole run. Each row is one run of 400 + 200 nodes, with that logging.

| Host | Changes | Withheld, s | First start, s | Restart: s, connections, nodes' CPU s |
| --- | --- | ---: | ---: | --- |
| A | None (2d56c24) | 122 | 24.8 | 51.6, 97,640, 1,124 |
| B | Rest, fellows and borrowing; 12 s under `perf` | 22 | 25.1 | 40.0, 80,728, 835 |
| B | None | 2 | 20.2 | 31.6, 84,236, 679 |
| B | Rest and fellows | 2 | 19.5 | 28.9, 73,285, 602 |
| B | All three, with the data in memory | 2 | 14.2 | 28.4, 76,035, 619 |
| C | Rest and fellows | 2 | 19.0 | 31.7, 76,945, 665 |
| C | None | 1 | 20.6 | 36.5, 89,790, 809 |

Two pairs of runs are too few to prove the gain in time, of 9% and 13%. The changes were timed together, but each acts on other calls, so the dials tell them apart.

| Change | Dials at a restart, without and with it | Verdict |
| --- | --- | --- |
| Rest: in a site of over 64 nodes, a node that has joined begins its routine sweep up to a tenth of a lap later. | Listings: 11,093 and 5,189 on B; 12,112 and 5,328 on C | Kept. Nodes that are new, doubted or draining are surveyed as before. Damage that only the sweep finds can be found that much later. |
| Fellows: in such a site, a node keeps the seven that it compares itself with for a minute, while they all qualify. | Questions about delays: 1,329 and 1,314 on B; 8,903 and 1,086 on C | Kept. It matters only when nodes are late, which is when handshakes hurt most. |
| Borrowing: for 5 s after a handshake of over 250 ms inside the site, a small call uses a more urgent kind's connection. | Reads after a fence: 9,281 without it, and 8,945 and 8,788 with it | Dropped. Probably few handshakes are that slow, and a lower limit would mix traffic in ordinary use. |
| A cheaper handshake | | Not tried. The curve, the cipher and the chain are already the cheap ones, and a resumed session would skip the check of the certificate. |

The rest of C's 69,663 dials were mostly these: 10,134 to fence, 9,603 to read what was fenced, 8,629 to locate the peer, 6,102 for the clock, 5,967 to delete and 5,242 for newcomers' reports.
Deletes could wait, a fence could return a short copy itself, and a node needs far fewer than 21 of its peer's addresses. None of that was tried.

At 667 + 333, with both changes, all 1,000 nodes joined within 20 s, so the earlier stall did not recur, and is still unexplained. The cores were then about 90% busy until the run was stopped at 130 s, when the primary was still opening 70 to 120 logs every 10 s.
Work was repeated there: 348 handovers, 59 nodes shunned for their disks, and 330 extents left for slow or silent holders.

A longer run of that size, on a host that withheld 122 s, ended its first start after about 170 s. That is read from samples of the CPU, since the exact figure was lost. **Its restart had not ended after 200 s**, with 996 nodes joined, and 675 openings at the primary and 636 at DR, where they were still going on.
This one did have a storm of retries. Of 256,690 dials, 55,077 were to locate the peer and 49,855 for listings. 69,669 calls to locate timed out, and 54,895 connections were dropped as silent.
The likely cause, not yet tested, is that all shippers turn to the peer's few listed addresses, give up on each handshake, and dial again. Those nodes would then never catch up. Backing off there is the next thing to try.

Reading the code found a larger source of those dials. After a restart each takeover asks the peer about its log, and after 250 ms it called all twelve listed addresses, with no memory of the node's other calls.
Now a node has at most 1,200 / N first contacts under way, and at least two, and waits 15 ms × N for each. `FirstContacts.*` tests that.
**It was not enough.** At 398197e8, 667 + 333 nodes started in 77 s with 86,156 connections, but their restart had not ended after 130 s. That run counted no dials, so it does not show whether this storm is gone.

## What failed

- The first relay waited two minutes for a request that was lost, as long as the relay answered other calls. 150 seeds missed that, and 1,000 had [13 failures](bugs/lost-relay-request-holds-up-a-join.md).
- A node that had lost etcd seemed to its children to have no news, since a watch takes seconds to fail. It now refuses them until a read has succeeded.
- A whole read ends an idle watch, and pacing leaves the watch idle. So reading for others had to become a call of its own.
- With one root forced on all directed tests of restores, five of 78 failed. Four had set-ups that count on a quick join or a slow drain, and one sampled a message while a node was joining again. No log opened wrongly.

**Cost.** A node whose relay is silent joins 2.5 s later, or 5 s if the next is too. After etcd was slow, a member that hangs may hold a write for up to 32 s. At 4,096 logs, the scrub of etcd takes 34 minutes to get round the pointers.

**Wrong guess.** That etcd would still be the bottleneck once the nodes had joined. It used a sixth of the CPU, and the handshakes between nodes took more.
