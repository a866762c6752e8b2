# Testing the heir's runs, the two doors and proposed owners

A model that wrote none of them read fe9c429f, 7ab458db and a8788c9c, and provoked what it read, on f73fe617. It found one bug: [a node that was cut off vouches for an ended pact](bugs/cut-off-node-vouches-for-an-ended-pact.md).
Only that bug's test and its control were kept. The rest were throwaway sweeps, in the simulator unless a row says otherwise.

## The fence

| What was tried | Runs | Result |
| --- | ---: | --- |
| The heir ends a pact that the witness takes for armed, and is put back. One node is put back too, runs on, is paused before or after the end, or is cut off. Each with and without `recover --force`. | 20 | Both sites took writes in the two with a cut-off node and no `recover`. |
| The same on real processes, with a paused node, and with that node restarted | 1 + 1 | Both sites took writes; `promote` was refused. |
| All but a cut-off node are put back to before writes that they confirmed, and the primary is lost. | 20 | No failover, because of arrears. |
| DR's nodes restart in turn, 50 ms to 3 s apart, pause, or are cut off from each other. Its etcd stops, or the link is cut for up to 7 s. Some follow a switchover. Then a disaster, in which a node may fail. | 116 | The pact stood, and the primary refused nothing. 115 promoted. In the other, all nodes had restarted within a second just before, and it named arrears. The primary still said that it was ready, since the forecast is made every 5 s. |
| On 12 nodes with `rs(2,4)`: a switchover, a failover and rejoin, three replaced nodes, or nothing. Then a disaster, in which the node in charge and the first live nodes, four in all, die or go silent. | 120 | All promoted, in 8.5 to 15.5 s. |
| On 22 real nodes: the one in charge is killed four times, and the link is cut for 7 s. Then a disaster, with four nodes failing. | 1 | One pact throughout. It promoted in 7.8 s, with every confirmed write. |
| `recover` on a primary with up to two nodes down, before or after DR is lost | 6 | No time alone was presumed, and the primary went on alone. |

A wrong guess was that `promote` would be refused when the three nodes that it asks about the run all die in its wait.
By reading only: a `recover` that presumes a time alone also forgets which peers know of the witness. So if DR is away then, no user is answered alone until DR is back, even once every log is open.

## The doors

22 stories had four turns each. A turn cut the link for 7 or 17 s, cut the primary from all landers for up to 17 s, or failed a node of DR. It then failed the primary's owner. Some stories forced new lines or duplicated messages, and four capped the link at twice the load.
The simulator's checks found no fork, gap or false watermark, and exposure settled at 28 to 70 ms.

In 13 of them the link carried about 1.5 times its usual bytes a few seconds after the last fault. Four were run again: no batch of that time went through a door, and the excess was gone 15 s later. That fits the early copies that follow a stall. The earlier build was not run.

## Scans and handoffs

348 drains had their heir killed, paused, restarted, drained or left alone, within 60 ms of its being asked. etcd then stopped in 214. Every drain ended within 2.8 s of the fault, or of etcd's return.
A scan from the map of before each drain missed no key. Of 85 without etcd, from a random node's map, one gave an error and the rest missed none. No node joined during these, and none ran on real processes.
