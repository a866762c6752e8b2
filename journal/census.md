# One census for all heirs

## The problem

A pair of 400 + 200 nodes no longer started. etcd collapsing under retries was the first cause. The second was that three things asked every node on behalf of every log, for N nodes and L logs:

| When | What | Cost for the site |
| --- | --- | --- |
| Start, restart | Each unvouched heir asked each node for the log's directories, and for its memory of etcd | 2NL calls and N² handshakes, again every 2 s if slow |
| Join | Each log asked the newcomer for its directories | L handshakes with one node |
| `recover` | One process fenced and listed each log on each node. Each heir then listed each node, and each node that joined asked all others for their release | 2NL calls, and then 4NL + N² |

Real restarts of 20, 40 and 80 nodes made 796, 5,944 and 22,670 such calls. That extends to 16 million at 2,000 nodes and 4,096 logs.
A handshake costs 2.3 ms, so from about 900 nodes the handshakes alone would outlast the census's 2 s.

These questions are what catches a restored etcd, so they could not just go. The `Bystander` tests show that any one node may be the only witness.

## The invariant

Each answer that an heir gets was read by its node after the heir asked, and is whole. A relay that fails can only make nodes silent, and the rules for silent nodes are unchanged.
`testkit/model/census.pml` checks that in 1.8 million states, and seven weakenings of it fail.

## Options

| Option | Verdict |
| --- | --- |
| A fixed set of witnesses for each log | Misses bystanders, and a restore can roll the set's membership back. |
| Reuse a recent answer, or hold a lease | Not as fresh. `KEEP_ANSWERS` and `JOIN_UNDER_WAY` fail in the model. |
| Each node asks once for all its logs | Still N² when there is about one log a node. |
| Heirs call one root, which sends a round down a tree | The root would make 4,096 handshakes, which is 9 s of CPU, and send each heir who answered: 70 KB each at 5,000 nodes, 290 MB in all. Estimated. |
| Questions go up the same tree, and answers come down it | Chosen. No node has more than 16 children at each level. |
| The heap that relays the view, skipping to the grandparent | With a tenth of a site up, 73% of heirs would find all three ancestors down, and each ask everyone. Estimated. So the tree cuts the members into runs, and any node of a run can be its relay. |
| One gate for a stale etcd, in place of five detectors | Not done. It needs each holder to sync the record of a claim before storing its blocks, which data of earlier releases never did. No model showed it as safe. |

Three details keep the evidence as good as an heir's own calls.

- The root's view may lack a node, and a relay may not reach one. So the heir asks up to 16 of the silent nodes itself. If most of those answer in two rounds running, it asks all. With more than 16 silent, a node that only the heir can reach may be missed in one round, and then counts as silent.
- Memories of etcd differ from node to node during a start: up to one record for each change, or about 1.3 MB. The root leaves out those that etcd holds, and adds the newest record that it read as their proxy. Filtering by a relay's own view would be wrong, since that view may be of the lost time.
- Relays need no view. A request names the nodes and their addresses, since a node that cannot join must still be asked.

## What each change gave

Counted in the simulator, with 60 nodes and 120 logs (`CallsByNode`).

| What | Before | After |
| --- | ---: | ---: |
| Inquiries until all logs are open after a power cut, newcomers' reports included | 18,778 | 2,121 |
| Inquiries of an empty newcomer | 120 | 0 |
| Calls that `recover` makes | 16,320 | 1,081 |
| Bytes of identities and rosters that it reads | 302,540 | 11,575 |
| Inquiries from then until all logs are open | 31,123 | 1,743 |

The tree by itself, on the simulated network, with 16 copies of each log's directory. One run each, of a program like `CensusTree.CostsEachNodeAFewCallsHoweverManyHeirsAsk`.

| Nodes; logs | Heirs ask | Calls for each node | Of the busiest | Connections for each node | Bytes for each node | Sent by the busiest |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 500; 410 | At once | 6.0 | 221 | 1.9 | 9 KB | 0.5 MB |
| 5,000; 4,096 | At once | 11.3 | 513 | 1.9 | 82 KB | 9 MB |
| 500; 410 | Over 10 s | 45 | 1,604 | 1.9 | 17 KB | 2.5 MB |
| 5,000; 4,096 | Over 10 s | 20 | 1,299 | 1.9 | 114 KB | 28 MB |

Each level lets questions gather for 0.5 ms a node, up to 1 s, so the last of 4,096 heirs waited 3 to 4 s.
Bytes for each node still grow with N, since each heir learns who answered, at up to 15 bytes a node. The view that it already holds is over ten times as large.

## Repair and marks

- An owner lists a node for all its logs in one call. Twenty logs asked a restarted node in 5 calls.
- A site sweeps about one list for each node in 2 s, however many logs it has. Putting a node's logs in step would have kept the lap short, but a log's place in its lap must not depend on its owner, or short-lived owners never get round. The logs of a node now share what they learn of disks' sizes, so balancing learns as fast as before.
- When a whole site with full disks restarts, each owner still lists each node that holds its copies. That is paced, and holds up no log.
- A node's marks share one transaction. etcd still gets at most 50 a second, so by that rule 4,096 logs on 400 nodes are marked every 8 s, not 82 s. With about one log a node nothing is gained.
- `status` already went by node, with two calls to each, and is unchanged.
- One of four real nodes was given a million sparse table files, in 64 logs. With a warm cache on a busy machine, `recover` had all logs served 22 s after the start, and all were surveyed after 34 s. The node peaked at 92 MB. That is one run. A cold disk was only simulated, which found [a bug](bugs/cold-disk-is-never-surveyed.md).
- Balancing used to stop while any node was down, which is nearly always among thousands of disks. It now leaves only that node's extents alone.

## What failed, and wrong guesses

- A parent that failed was passed over for 5 s. With two silent parents, the first was due again before the second had timed out, and the question went round for ever. The seeded test of faults found it. A batch now tries each parent once.
- `recover` looked like 2NL small calls, but each node also sent its whole roster: an estimated 3.7 GB at 5,000 nodes. It now reads one roster of each kind.
- A comment said that `recover`'s fence waited for the appends under way. It fenced a copy that did not exist, and so waited for nothing. The summary does wait.
- Three simulated tests failed only because fewer messages reshuffled their random draws. Their set-ups now say what they had relied on.
