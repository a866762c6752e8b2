# `SCAN` repeats keys, and guesses no more

A client scans the nodes of its slot map one by one. If a log goes from a node that it has yet to scan to one that it has finished, or to one that its map lacks, it never meets that log.

## How we knew

0.4.1 tried to tell such scans from others, and to fail them. It kept each node's last 4,096 starts, copied them to the next node, noted which host had read which map, and relayed those notes from the standby.
That was four mechanisms, five methods and about 600 lines. It [still missed keys in four ways](bugs/second-scan-on-a-connection-misses-a-move.md), and we had a proof that two of them could not be fixed.
A model that studied the open bugs saw that the proof assumed that no key is returned twice. Redis promises no such thing.

## The design

A node's scan covers every log for which a slot map of the last hour may have named it. The first call fixes those logs, and each page is read by the log's present owner, which also holds it for a confirming user.

**Invariant:** a log's record in etcd names every node that was its owner within the hour, or says that those are unknown.

| Question | Options | Choice |
| --- | --- | --- |
| Where are former owners kept? | A node's memory is lost in a restart, which is the commonest cause of a move. A record for each node misses a log that is handed to it and seized before it hears. | In the owner's record, in the transaction that changes it. No new write. |
| What measures the hour? | Dates can be wrong. Ages in the record start again with each reader's process, so a restarted node would repeat logs that left it months ago. After an upgrade that would be every log. | etcd's revisions. Each node notes on its monotonic clock which revision is an hour old, and writes that into each record. A new process takes the latest that it sees. Every error lengthens the hour. |
| Why an hour? | For ever misses nothing, but each rolling restart would add about two copies of each key for good. | An older map can miss keys, as in Redis. |
| Is the node's view enough? | Another node's map can name this node before it has heard. With one log to a node, the former owner is then in no map. | `SCAN 0` reads the owners from etcd. Calls share a read, and all nodes together read at most 100,000 records a second. |
| And while etcd is down? | At first `SCAN` failed, where 0.4.1 answered. To return every log is right, but multiplies a scan by the number of nodes. | Every map comes from some node's view, and views only go forward. So the node asks all others for which logs they may have named it. Only if one is silent, or [knows other members](bugs/scan-overlooks-a-new-node.md), does it return every log. A move that was proposed, and whose outcome is unknown, counts as made. |
| What if former owners are unknown? | An error would stop scans for an hour after `recover`. | Every node returns that log. Before finalizing, the record cannot be stored, and the scan is refused. |

## What the study had not seen

- **Glide does not scan a fixed list of nodes.** When it finishes a node, it marks the slots that the node has *then* as done, unless `cluster_my_epoch` has changed. Ours was always 0, and 0.4.1 was safe only because a cursor failed when the node's slots changed.
  With that 0, its scan ended cleanly and lacked a log's keys, as a test showed. The epoch is now a hash of the node's slots. It comes from the node's own view, so a node that has yet to hear of a log can still mislead Glide. The former owner tells it directly, so that takes a few milliseconds unless it is cut off.
- **0.4.1 takes an unknown method for a node with no scans to report.** So a retired method fails with another fault than an unknown one. 0.4.1 takes that for silence, and fails its own scans for an hour after a move.
  `kRetiredMethods` declares them. The snapshot lets a declared method go, with the types that only it used. Stubs would have kept six records only to ignore them.

## What we ran

Two sites of five nodes and seven logs were upgraded node by node from the real 0.4.1, and finalized. They then went through six restarts, six drains and three switchovers.
Meanwhile 24 slow scanners used redis-py, ioredis, node-redis, Glide, or a new connection for each page. In one run, no scan missed a key.

| The scan began | Whole | Errors |
| --- | --- | --- |
| During the upgrade | 79 | 649, mostly the two releases' refusals |
| After finalizing | 165, all with repeats | 22. The 19 whose text we kept met a dead node or a deposed site. |

## What is given up

0.4.1 often failed a scan whose map was over an hour old and lacked a node. That scan is now short, as in Redis. So is one whose map is from before a new cluster's logs first had owners.

## When logs split

A child's first record must follow from its parent's by `NextOwner`, so that it names the parent's owners. A scan that finishes a log must add the children that the log has had since the scan began.
