# Branches

**The problem.** The only way to prove that DR takes writes was to promote it, which deposes production. A model that tried Harbor as an adopter named that as one of the first two reasons not to adopt it.

A study by a model proposed a pin plus a new log. It had read of two failures elsewhere, which became tests here: [a clone that was empty and reported success](https://github.com/yugabyte/yugabyte-db/issues/22942), and [a parent that deleted what a branch needed](https://github.com/neondatabase/neon/issues/865).

## Choices

Only the chosen options were built, so the others have no figures.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Log ids | The study reserved ids for two branches, and emptied their logs at a drop. Or never use an id again. | Never again. An old directory under a reused id looks like another history to the census, and an emptied log goes on costing. `REUSE_IDS` in the model serves the wrong moment. Only the keys in etcd are shared, so etcd does not grow. A cluster gets at least 65,000 branches. |
| Who deletes a dropped branch | Its owners, or each node by itself. | Each node, since one that was away has no owner to ask. The evidence is a number that was given and is no longer listed. A record that is merely missing ends nothing (`MISSING_ENDS`). |
| Fencing at a drop | A new fence in the block store, or have each log bind a frozen role. | Binding, which needs no new rule. So a drop needs enough nodes to write. |
| The entries since the checkpoint | Append them to the new log, borrow their extents, or apply them and flush. | Apply and flush, as a seed does. The branch then needs only files, which survive the parent's going back. |
| Who drives the filling | A task in the node, or the command. | The command. Errors reach the operator at once, and a killed command leaves no work running. |
| A killed `create` | Resume it, or start again under a new number. | Start again, so that all pins of one number are of one moment. |
| Holders of borrowed extents | Store them, or ask the parent. | Ask: at each opening, after a failed read, and every 30 s for those that were read. |
| Owners | The study preferred the parent's node, for its warm cache. | The nodes with the least of the mirror's work, since the target is the mirror's lag. |
| Commits | Through landing streams, as a primary's, or in the log's own stripes. | Own stripes. A branch that ends with a lost log or in `recover` has no owner to free its batches, and its load would share a queue with the watermarks. So its writes cost more CPU than a primary's. |
| Default ports | A fixed offset of 500, or the first free multiple of ten. | The latter. With 500, a local pair's branch lands on another pair's ports. |
| Confirming users | `NOREPLICAS`, or a reply after the branch's commit. | The reply, or no real application could be drilled. `INFO` still shows that the user confirms, since `examples/pay_once.py` refuses to run otherwise, and shows `harbor_role:branch`. |

## Wrong guesses

- That a log with no peers in its settings cannot reach one. The node [probed peers on its behalf](bugs/branch-probed-the-clusters-peers.md). Three of the first 200 seeds showed it.
- That a branch's time could go on from its last entry, since heartbeats are a second apart. [In an outage they are not](bugs/branch-in-an-outage-serves-expired-keys.md).
- That a node knows all its files. [A late replay](bugs/late-replay-leaves-an-unknown-copy.md) brought one back.
- That stopping a branch a reserve sooner would end [a stall on tiny disks](bugs/full-branch-stalls-the-mirror.md). It went from 24 s to 18 s.

## Checks

The model has 380,724 states, and eight weakened rules fail. Of 1,100 seeds with branches, one failed, on the late replay. Seed 306 catches a pin that is released too early.

## Timings

`bench/targets.py branch --scale 0.05 --seconds 4 --fill 0.05` ran once, with 5 + 18 nodes at 5,000 writes a second, on 32 cores that other work shared.

| | |
| --- | --- |
| Seconds to make one, after 25,000 writes | 1.6, 1.3, 1.5 |
| After 250,000 | 1.7, 1.5, 1.8 |
| Of a moment 20 s back, under load | 0.7 |
| The worst log's lag p99 alone, ms | 69, 71, 62 |
| Beside a branch at a tenth of the load | 71, 68, 63 |

A branch of the present waits until every log has an entry after its moment, which probably explains its extra second.

The same row ran once at full size on a machine of its own, at bf2dafa4; [the manual of that time](results-before-0.5.0.md#branches) has the figures. Its virtual cores waited 918 s in all for the host during the 241 s.
Making a branch stayed within 10 s, but took about 1.4 times as long with ten times the data, where the aim was no longer. Both were timed just after an unpaced fill, so a longer replay or busier compactions may be the cause. That was not traced.
The lag beside a branch was 1.17, 1.00 and 1.26 times that of the turn before, against an aim of 1.25.
