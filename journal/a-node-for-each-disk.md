# A node for each disk

## The problem

A real server has a dozen disks. Harbor could run a node on each, but knew only failure domains, and a domain may hold m blocks of a stripe.
So a server could hold two of three copies, or four blocks of `rs(10,4)`. Two lost servers could lose data, and `recover` could do without only one.

## The invariant

A stripe is placed with at most one block on a named machine, and a node's machine never changes. The new field `machine` in a node's record exists for that.
A node that names none counts by itself, as before. So nothing changes for an existing cluster or for `harbor up`, and the earlier seeds make the same draws.

## Options

These were weighed by argument and in `testkit/model/machines.pml`. Only the last was built.

| Option | Verdict |
| --- | --- |
| One node with a store of several volumes | It needs a second event loop to use the cores, and a new kind of partial failure. |
| Take the machine from the node's address | Every local pair would be one machine. An existing cluster's stripes were placed without the rule, so counting by it would be wrong at once. |
| Prefer one block on a machine, and share when machines are short | An heir cannot tell which stripes were placed in a shortage. The model fails: `SHARE_IF_SHORT`. |
| Let the machine change, and have repair move the blocks, as for a domain | The counts are wrong until repair ends, and nothing records when that was. The model fails: `RENAME`. |
| A strict rule, for nodes that name a machine when they first join | Chosen. The model holds in 122,457 states. |

The strict rule costs writes when fewer than k+m machines are up. So "where there are enough machines" is decided once, by `init` or `nodes add`: they name machines only if a stripe still fits with one down.
The price is that a small cluster that grows must replace its first nodes to give them a machine.

With the count by machine taken out, the tests of an heir after a power cut and of `recover` fail. With the rule of placement taken out, all five of `Machines.*` do.
In one run of five machines with twelve nodes each, all on one busy host, two machines were killed. All 200 keys were read after 1.4 s, and again after etcd was wiped and `recover` had run without the 24 nodes.

## What else took nodes to be independent

| Part | Outcome |
| --- | --- |
| Balancing | A move is checked when it is proposed, and again when it starts. With only the first check the model fails: `TRUST_PROPOSAL`. |
| An extra holder that was given up | Its machine may get the rebuilt copy. If it returns, repair moves or drops one of the two, as it does for a domain. |
| The census and `recover` | They count silent machines. `recover` refuses a file whose machines differ from the nodes' rosters. |
| The date | It followed most nodes, so a machine with a wrong clock had a vote for each disk. It now has one. |
| Landers, and the addresses given to a peer | They are spread over machines. |
| `status`, and outwaiting a power cut | They count machines. |
| Who pings whom | Unchanged. The first idea was to skip the nodes of one's own machine, but the fourth of a run of them would then have no watcher. A dead run is marked down from its start. |
| Heirs, stand-ins and relays | Unchanged. Their order is by checksums of names, so it mixes the machines, and each passes over nodes that are down. |
| The proof of ownership | Unchanged. It asks only an extent's holders, so a machine of several nodes always has one unheard. |
| Shunning | Unchanged. At most an eighth of the nodes and two more are shunned, so a small site does not shun a whole machine. |
