# A failover with ten logs a node waited for etcd

**Problem.** [At a tenth of the size](fleet-runs.md) with 410 logs, a killed server cost 1.6 s of lag and a silent machine 3.3 s. A takeover took 120 ms in a quiet second, and 500 to 2,000 in those.
etcd logged hundreds of slow reads meanwhile. Harbor's own logs did not say which step waited, so a takeover now logs the time of each.
On one busy machine with 30 + 18 nodes and 300 logs, the claim and the move of the pointer took 200 to 600 ms each at the median, and all other steps together 160 to 440.

**Result: etcd's work in a failover is halved. On separate machines a kill's lag more than halved, and on one machine it fell little. It still misses its targets.**

## What etcd was doing

| What | Change | By itself |
| --- | --- | --- |
| Each of 24 roots checked each batch of changes by asking a second member for all changes since the last. etcd reads every key of the view for that. | A root watches two members, and accepts what both report. It asks the old way only if they do not agree in time, or after 5 s without a change. | A change costs no read, and no round trip. |
| Because of those reads, batches came 0.1 ms apart for each record after the first eight. With 4,096 logs that is 450 ms, which a log's heir would wait to hear of its stream's heir. | A burst has 32 batches, 8 µs apart for each record. The steady pace stays, since each batch still makes every node plan. | 36 ms at that size, by arithmetic. |
| A [gatherer's](marks.md) transaction of 256 marks read 512 records back, twice. Its senders mostly went on to write alone as well: on separate machines, 363 requests to gatherers in a quiet 10 s came with 308 writes. | The gatherer's transaction reads no mark's records back. A sender that writes alone still does. | Writes fell from about 37 a second to 3, and etcd's CPU from 0.83 of a core to 0.46. One run each, on the busy machine. |
| The check of a write went through etcd's log, so each mark of a death, claim and move of a pointer waited for two rounds of syncs. | After a write that was applied, the check is a plain read. If that is older than the write, it is repeated through the log. | Half of the log's entries for writes. Not timed alone. |
| Each log with the dead node among its directory's holders proved its ownership and moved its pointer within 250 ms. They are five times as many as the node's own logs on `3x`, and fifteen times on `rs(10,4)`. | On a node with many logs they wait 1 to 2 s, if only one holder is gone and an extra one is left. A node's logs share one proof. | In the simulator, with 12 nodes and 120 logs: 123 calls in the first 450 ms became 48. |
| A node read the whole view again after any change to its own record, such as being warmed up or shunned. The reason for that read applies only to one that was marked down. | Only such a node reads it. | A simulated restart of 240 nodes read 13,954 records, not 19,738. |
| Each relay gathered requests for the view for 100 ms, so those from deeper in the tree just missed their root's round, and made another. | An idle relay below the roots gathers for 20 ms. Doing so in every round made more reads under steady asking. | A simulated start of 240 nodes read 3,867 records, not 5,665. One seed. |

**The invariant of a watch** is as before: each record that a node learns was reported by two members, and it learns each key's last change up to the revision that it is through.
`two_watches.pml` checks that, and fails for four weaker rules. The simulator's etcd has no streams, so `DamagedRevision.*` tests it on real members.

**A mark** keeps all of its conditions. "Applied" shows that the owner's record and the pointer had the expected revisions, and a second member still bears one of the transaction's writes out.

**What the directories' wait costs.** For up to 2 s a directory has one holder fewer, though still more than k+m. So three deaths among its holders within that time now count as simultaneous, and its takeover may wait for one of them. No rule of takeover changed, and `takeover.pml` has no times.

## Heirs that shifted

After the silent machine, one heir got four logs and seven logs were handed on. **The guess was that the plan shifts as claims land. It does not,** in whatever order they land.
It shifted with each further death, since the logs of all dead nodes were dealt out by their numbers. A machine's nodes are marked down one by one, and heirs kept the claims that they had begun under each plan.
Logs are now dealt out in the order in which their owners left. With two of 12 simulated nodes killed and a slow etcd, the logs that were handed on fell from 3 to 1, with the directories' wait.

## On one machine

40 + 18 nodes with 410 logs took 20,000 writes a second on 16 cores, and each packet was delayed by 1 ms. Each build ran three times, with three kills and then a pause of three nodes.

| Seconds of etcd's CPU in 3 s | Before | Two watches | And bursts, heirs and directories | And marks and plain checks |
| --- | ---: | ---: | ---: | ---: |
| With no log moving | 2.4 to 3.4 | 2.4 to 3.6 | 3.3 to 3.4 | 1.0 to 1.8 |
| After a kill: the median of nine | 4.6 | 4.4 | 4.4 | 2.6 |
| Worst lag after each kill of the first run, ms | 1,021; 1,069; 757 | 968; 941; 1,039 | 898; 769; 672 | 909; 843; 883 |
| The same after its pause | 2,552 | 2,704 | 2,080 | 2,721 |

**The other runs' lags are void.** The driver read every node's counters before each fault, which made the faults up to 3 s late for their windows. The machine was overloaded too, with a load of 30 to 60 on its 32 cores.
A claim and a move of the pointer still took 80 to 150 ms each.

**A wrong guess:** that the scans were most of etcd's work, since they filled its log. With 410 logs the marks were, and the scans mostly waited. Scans grow with the logs and marks do not, but no failover with 4,096 logs was run here.

## On separate machines

One run at a tenth of the size had these changes together with those to planned handoffs and to the load generator, on other machines than before. So it does not say what each gave.
The load generator now asks a server of its own choice for the slot map, and only when the list of nodes has changed.

| Worst lag, ms | Before | After | Aim |
| --- | ---: | ---: | ---: |
| A primary server is killed | 1,622 | 716 and 563 | 400 |
| A primary machine goes silent | 3,342 | 1,116 | 800 |
| A DR machine is lost | 259 | 499, 632 and 1,163 | 250 |
| A DR machine goes silent | 1,599 | 1,093 | 250 |

These are of the three seconds after each fault. The causes are read from the steps and stages, and no single write was traced.

- **On the primary, etcd is still about half of a takeover.** At the median a claim took 67 to 120 ms, and the pointer 41 to 85. The first kill also took a stream, whose takeover its logs awaited for 200 ms. After the silent machine no log was handed on.
- **Two of DR's losses took a lander.** Its stream opened 0.7 s after the fault. At the worse one, most primary nodes had a trip to a lander of over 500 ms within those ten seconds. Why the second stream did not hide that is not explained, and neither is the loss of 632 ms.
- **The two worst faults of DR met planned handoffs on the primary.** A new owner's first batch begins a term, which only the sink can take, after it has collected from both streams. So that log waits for DR's whole takeover.
  While the DR machine was silent, two of the logs that moved had their sinks on it, and only their heir had slow trips. At the loss of 1,163 ms, again only the node that was receiving logs had a sink's trip of over 1 s.
  The handoffs went to a server that had returned 5 s earlier. Holding them back while a log's sink is late would avoid some of this, and was not built.
- **A takeover on DR takes 0.4 to 1 s.** The tail and the new directory took 220 to 320 ms at the median, probably because nearly every log opens a new extent in that second. Only the directories wait for the heirs.

## Not built

| Option | Against |
| --- | --- |
| Checking only the changed keys | It would miss a change that the first member left out. |
| Spreading a shunned node's logs over nodes that are not the lightest | In a restart at full size, a node that got 11 logs from one other had none before. Rebalancing would have given it 20 a second later, so each log would move twice. |
| Counting a claim under an earlier plan against its heir's share | It was written, and took the last handoff out of that simulation. The third column above includes it. It missed that release, and [came with 0.4.1](bugs/log-moves-twice-when-nodes-die-together.md). |
| Storing a log's former owner, so that the plan can ignore claims | It is a new stored field, and claims were not the cause. |
