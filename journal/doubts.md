# No timer turns a doubt into an answer

0.4.1 had three places where waiting long enough made Harbor act as if it knew. Each had been patched at least twice. A study of the open bugs grouped them, and ran two of them on real processes.

| Doubt | What the timer did | Measured on 0.4.1 |
| --- | --- | --- |
| Has an absent node the data of an earlier cluster? | A standby was founded after 15 s, and any cluster at once beside a node that refused connections. | A promoted standby was founded anew. `recover` exited with 0 while no read worked, and `--force` kept the empty cluster, in 2 of 2 runs. |
| Has this standby forgotten what it confirmed? | It was read after a minute with no entry, after 5 s below full width, or for good once its source had been silent for 5 s. | Only in the simulator. |
| Does a forked peer hold what this primary lost? | Each question was dropped after 1, 2, 4 and then 8 s, with 5 s between them. | At 700 ms each way a confirmed key read as nil for 32.9, 31.8 and 33.2 s after the link healed. |

## Founding

**Invariant** A cluster has no log while a node in its file has not joined it. A node with another cluster's data cannot join, so no log is made beside such data.

The rule is in one function, which the nodes and `status` share. It needs no question to anyone, so it also holds in a site of over 32 nodes, where each node asks only eight.
The watcher that stopped a cluster once a veteran turned up is deleted, with its exception for standbys.

| How an operator names an absent node | Why not, or why |
| --- | --- |
| A flag of `harbor node` | It would stay in a unit file, and apply to the next founding too. |
| `nodes evict` of a node that never joined | It needs a cluster in etcd, which a silent node prevents. |
| Taking it out of the file | Chosen. A primary needed that for a silent machine already. It costs a restart of nodes that hold nothing. |

`recover` used to keep the cluster with the most nodes. Size is no better a guide: a stray disk of an old cluster may hold the most. It now refuses if two clusters may hold data, and a disk that does not answer counts as holding some.
We added no flag to choose with. The other cluster's nodes refuse to be recovered while they hold its blocks, so the operator must set those folders aside in any case.

## Arrears

**Invariant** No read lacks an entry that the standby confirmed, unless its source was silent when it was last asked. `testkit/model/arrears.pml` holds in 32,240 states, and each of its eight weakenings fails. Three of those are the rules of 0.4.1.

Deleting the two timers was not enough. Reading the code showed two more holes, which the study had not listed. Silence ended the wait for good. And a takeover behind a cut link noted no doubt at all, so after the healing the source's probe lowered its watermark, and nobody knew any more.

| Option for the second hole | Why not, or why |
| --- | --- |
| Owe the source's whole log at first contact | An intact standby that restarted during a long cut would be unreadable for the whole backlog. It is kept only as a bound, until the source's word comes. |
| The probe carries the old watermark, and the sink stores it before it answers | It needs a new stored field, a new field on the wire, and a weaker form before finalizing. |
| The source never lowers the figure that it names | Chosen. An heir's inherited end covers all earlier owners, so the source stores nothing. The standby stores only that it must ask, in the field that it had. |

**Costs** An intact standby that restarts whole is unreadable until it has what its source's owner inherited. That used to need both sites to restart together, and now needs only that the source's log moved while the standby lagged.
If it cannot be fed, as below full width or on a link that opens one way, it stays so until `peer pause`. While a standby has never heard its source since a restart, each move of a log costs 5 s of reads. A promotion ends that.

## The late witness

The study's experiment asked whenever a peer had no watermark, and took 17.9, 17.8 and 17.6 s. That would add a question from every log to every large start.
We ask only the peers whose probe has found a fork, as before. Those have just answered and nothing waits for them, so the question is given a minute. A dead second peer no longer delays the verdict either.
