# Pings between nodes, not etcd leases

**Problem.** A killed node may cost 1 s of lag, and a silent one 3 s. With its default election timeout, etcd grants
no lease shorter than 2 s, and a lease cannot tell a killed process from a slow one.

| Option | Killed | Silent | Steady load on etcd |
| --- | --- | --- | --- |
| A lease for each node (not built) | 2 s or more | 2 s or more | A keep-alive from every node |
| Each node pings its next three, and marks them down in etcd | 20 to 70 ms | 1.5 s | None |

Silence is now [judged against other nodes](shunning.md), and takes under 0.4 s.

**Chosen:** pings. Times are from the logs of 60 nodes on 15 machines: from the first broken connection to "marked
down". The takeover then took 47 to 130 ms. The worst log's lag, seen by clients, peaked at 366 ms for a killed primary
server, 419 ms for a killed DR node, 1.9 s for a paused server and 2.3 s for a DR machine that was cut off.

**Waiting at the other end.** At full size a killed machine cost up to 2 s, and two polls were part of that: the 250 ms between pings, and
the shipper's pauses of up to 200 ms between looking for a sink. Both requests now wait at the node that answers them, so a death or a claim
ends the wait at once, with no more messages. On 140 + 70 nodes, 18 killed machines cost 461 to 655 ms. There is no run of the old code at
that size; the simulator shows each gain alone.

**A planned handoff cost more than a crash:** 0.6 to 1.6 s on those machines, when an emptied one rejoined and took 8 logs. It also explains
some of the slow kills in the first full run, where each kill coincided with a rejoin. A new node spent 100 to 130 ms reading a directory that
a warm one reads in 11, on TLS handshakes. The old owner now has its heir connect first. The median takeover fell from about 270 to 160 ms, but
the worst lag only to 0.5 to 1.1 s: the shipper's own new connection takes three round trips and then TCP's slow start, and a machine that has
just restarted was often slow on some path. Moving one log at a time was not built, since it would lengthen the time above 250 ms.

In the next full run a restarted primary server cost 0.4 to 0.5 s, though its takeover took 30 ms. The rest was two new connections across
the link, one after the other. Now both ends connect before the move. A shipper whose sink has gone also has the peer hold its first question
for up to 150 ms, since an immediate answer named the old owner. On one busy machine, with 6 logs at 30,000 writes a second, in two alternating
runs of four events each; its link does not delay TCP's own handshake:

| Worst log's lag, ms | Before | After |
| --- | ---: | ---: |
| A primary server stops | 146 to 253 | 138 to 191 |
| It returns | 246 to 296 | 148 to 194 |
| A DR node stops | 216 to 228 | 172 to 200 |
| A DR node is killed | 225 to 291 | 223 to 245 |

**Wrong guess:** that handshakes with all 200 nodes keep a new node's loop busy when it inherits. They take 140 ms of CPU, and are over half a
second before.

**What keeps it from flapping.** An accusation is conditional on the accuser's own record, so a node that is marked
down has no say. Silence is counted in missed pings, so a node that wakes from a pause accuses nobody. A node disputes
being down only when it reaches two of three random members, and waits longer each time.

**No coordinator.** Every node computes the same plan from its view, and the chosen node claims. Lightest-first in id
order has the property that the rest of a plan stays the same as its moves land, in any order.

**Relays.** etcd's JSON gateway delivers 15,000 to 20,000 watch events a second (`etcd-gateway.md`), so 1,000 nodes
watching their own start would take about 100 s. 24 nodes watch, and the rest long-poll them.

**Wrong guess.** I thought that a node with a view from before `harbor recover` was harmless, because its revisions
would not match the new etcd's. In the simulator they matched often, since both count from 1, and two nodes won the
same epoch. Every transaction now also expects a key named for the generation.
