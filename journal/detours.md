# Calls go around a part of the link that has failed

**Problem.** On real TCP, one node that lost only its path to the other site stopped its logs' shipping for as long as the fault lasted.
It was healthy within its site, so nothing moved. A missing route or firewall rule on one machine is enough.

| Fault, on 0.4.1 | Lag after 30 s | If the node is killed instead |
| --- | --- | --- |
| A primary's node cannot reach DR | 30 s, and rising (3 of 3 runs) | 88 ms |
| The primary cannot reach one of DR's nodes | 14 to 19 s, and rising (4 of 4); landers hid the first 10 s | 80 ms |

`status` named a healthy address of DR, and advised `peer remove`.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| The node shuns itself, and hands off its logs | It needs a new field in etcd, and so a level. Writes pause for a fault of DR's link. If most nodes lose the link, the rest get all logs. With two peers there may be no node that reaches both. A path that comes and goes moves logs back and forth. A standby's node cannot tell that nobody reaches it. |
| The shipper keeps to its door while the sink is silent | It mends one of the two faults, and only for batches and probes. Seeds, landers and a standby's questions to its source would each need the same. |
| **The node's network forwards any call to a peer** | Chosen. It stores nothing and moves nothing, so a wrong guess costs one hop within a site. Every caller gets it, on both sites. |

## How it decides

`Detours` sees every call that names a peer. After 500 ms of silence, from the whole peer or from one address, it asks for a second opinion.
For the whole peer it asks three nodes of its own site. For one address it asks the two nodes of the peer that answered last.
If one of them gets an answer from a node, this node calls *that same node* directly, and waits five times as long. It takes the detour only if that fails while the relay answers once more.

- **A cut of the whole link** finds no relay. A node that is itself in silence says no without trying, so the questions stay within the site.
- **A full or long link** delays both calls alike. The direct one goes on the connection for reads, so it does not wait behind this node's batches.
- **Calls under way fail** when a detour begins, and their callers try again as after a broken connection. Keeping their bodies to send again would double the memory of a window.
- **The way back** needs 5 s of direct answers. A path that fails every 2 s is never taken again, and lag stays under 200 ms throughout.
- **No circles.** A node with a detour to the whole peer forwards for nobody, and a door forwards only to a member of its own site. So a call makes at most two more hops.
- **Writes do not wait for it.** Within the primary, forwarded batches use the connection for bulk data, and not the one for commits.
- **No new rights.** The node behind a door treats the call as a peer's. A cluster that only receives may not use doors.

## Results

`tests/simulated/mirroring/detours_test.cc` cuts a node of either site, in either direction or both, with landing on and off. In each, lag stays under 3 s, and is under 200 ms from 4 s on.

## Left

- A path that passes small packets and drops large ones passes the direct call, so it gets no detour.
- If only one node keeps the link, all of the site's shipping goes through it.
- A node of 0.4.1 cannot be a relay.
