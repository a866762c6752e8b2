# The independent check of 0.4.0

A model that wrote none of Harbor listed the promises of the requirements and of [the manual](../docs/concepts/guarantees.md). It recorded what clients sent and got back while nodes failed, and judged the record with a checker of its own.
That checker is not in this repository, and shares no code with the audit. Only the library that drops unsynced data came from an earlier tester, also a model.

In the run on 205779a5, all 40 promises below held, over 360,811 requests, 114 faults and 17 changes of role. An earlier run found [one bug](#every-run) in undoing a restore, which was fixed after that commit.

## How it checks

A *lane* is a hash tag with keys of all types. Each write also appends its unique id to the lane's *journal*, in the same transaction or script, and no write is sent twice.
So the writes form a tree, and each reply names a place in it. A small model of Redis's commands computes the state there. Writes with a lost reply, dropped writes and branches are then all questions of ancestry, with no search.
Blocking commands and bare commands cannot carry an id in that way, so they have workloads of their own, as does expiry. Some clients keep asking silent nodes, to catch an owner that wakes.

Four stories run on real processes, with a `3x` primary, an `rs(10,4)` standby and a link of 40 ms. They take four to five minutes on about ten cores.

| Story | Nodes and logs | What happens |
| --- | --- | --- |
| Faults | 6 + 18 nodes, 60 logs | On each site, nodes are killed, paused, cut off, restarted, wiped, damaged and put back to an old disk. Nodes and whole sites lose power and their unsynced data. Clocks jump, etcd is stopped and lost, and the link is cut. Then both sites lose power, and DR is promoted with four nodes off. |
| Roles | 6 + 18 nodes, 6 logs | History, branches, a restore and backups go through faults, a killed switchover, a promotion beside a live old primary, a replay and a consistent promotion. |
| Upgrade | 5 + 16 nodes, 10 logs | Nodes go from `harbor_below` to the release, and two go back. Faults and switchovers come while ceilings are mixed, and a disaster while levels are. |
| Storm | 5 + 16 nodes, 50 logs | One node after another fails on each site, during switchovers, promotions, a reseed, a branch, a restore and a backup. |

## The promises

A count is of comparisons. One reply can count several times, and for several promises.

| Promise | How it was checked | Count |
| --- | --- | ---: |
| Acknowledged writes are durable | Each is in the last state that its primary showed. | 43,647 |
| Reads are linearizable | A primary's reply has all that either site showed before it began. | 72,233 |
| A standby's readers see a prefix | Its states lie on the primary's path, and never go back. | 23,475 |
| Each entry takes effect once | An id has one parent, and the journal's length is the path's. | 119,656 |
| Reads give exact bytes | Replies about strings and hashes equal the model's. | 204,385 |
| Collections answer as Redis does | The same for lists, sets, sorted sets, streams and a group. | 116,669 |
| Transactions are atomic | No part fails, and a watched write's parent is the write that it read. | 48,101 |
| Scripts are atomic | No part fails, and a script that writes and then raises is in no journal. | 34,173 |
| An error changes nothing | No refused id is in a journal. | 8,802 |
| Commands keep their order | Bare pipelined `SET` and `GET` in every log are linearizable. | 136,769 |
| A confirmed reply survives a promotion | Every later read on both sites has it. None comes while the link is cut, or from a replaced primary. | 14,748 |
| Waits confirm only what the peer has | The same. Waits with old eras are sent again after each promotion. | 2,666 |
| The watermark holds | The standby's position, read next, is no lower. | 4,765 |
| Both sites have the same log | `HARBOR.LOG` gives equal entries, with no gap. | 23,817 |
| Nothing above a watermark is trimmed | The primary has the standby's next entry, also after a checkpoint with the link cut. | 4,779 |
| Writes never wait on DR | Every lane is written in each third of a cut, with a median under 0.5 s. | 1,913 |
| A standby refuses writes | None that is sent there succeeds. | 3,798 |
| A following user reaches only a primary | No standby serves one, and each writes at the new primary after a change of role. | 13,197 |
| A switchover loses nothing | The new primary's first replies have all that the old one showed. | 6,469 |
| A promotion keeps what was shown | All that the standby showed is there afterwards. It is refused beside a healthy primary. | 17,147 |
| `promote --consistent` leaves one moment | No dropped write was answered before a kept one began, in any lane. | 12 |
| `rejoin` exports before it drops | The file has each dropped id once, and no id that was kept. | 2,054 |
| A replay overwrites nothing | After two runs, untouched lanes have their lost writes once, and the others are unchanged. | 240 |
| The sites converge | Both give the same at the end, and `verify` agrees. | 420 |
| A blocking pop takes an element once | `BLPOP`, `BLMOVE` and `BZPOPMIN` repeat nothing, and give no false nil. Lists keep their order. Only a pop without an answer may lose an element. | 47,434 |
| A group delivers a message once | No message is lost or delivered twice, and it is pending until `XACK`. | 29,917 |
| `HARBOR.SCAN` misses no key | Each whole scan of either site gives 24 lasting keys once. | 929 |
| The slot map has no holes | Its ranges cover all slots. | 2,873 |
| A key has one deadline | On a primary it is at most 2 ms early and 18 ms late. Each outage or change of role allows 100 ms more. | 29,997 |
| A past read is exact, or an error | Reads at a random date are one moment, within 0.15 s of that date. | 744 |
| A branch begins as its moment | The same, for every key of each lane. | 852 |
| A branch is durable and isolated | It is linearizable through faults. No id or redirection crosses over, and nothing answers after `drop`. | 4,519 |
| A restore is exact | Both sites then show that moment, and the printed time undoes it. | 324 |
| A restored backup is exact | New clusters show one moment, though agents were killed. `verify` names a damaged object. | 625 |
| A rolling upgrade costs only restarts | Writes resume after each node. Collections, an early `finalize` and a late old node are refused. | 1,551 |
| Any four blocks may be lost | With the primary dead and four disks wiped, DR gives every lane. | 360 |
| Beyond that, reads give errors | With seven wiped, a reply is an error or the last state. | 24 |
| Logs are taken over | Every lane gets a confirmed write within 40 s while nodes are dead, paused or cut off. | 21 |
| A fault costs only time | Every lane is written within 60 s of each fault's end, and all is read back. | 812 |
| No process ends by itself | Each is still running when it is stopped. | 444 |

## Whether the checker can fail

A run plants 48 faults in its own records, one at a time, such as a stale read, a confirmed write that is dropped, and a message delivered twice. Each must be reported under the promise that it breaks, and all were.
The two promises about progress have no planted fault. A run whose disks ignored the syncs of their journals failed one of them: confirmed writes never resumed after DR lost power. It gave no wrong answer.

## Every run

| Commit | Seed | Result |
| --- | --- | --- |
| ae1a7db4 | 1, a first draft | Keys were served up to 239 ms late. One node stopped as if it had got SIGTERM, which the story had not sent. That is unexplained. Later runs noted each signal's sender, and it did not recur. |
| ae1a7db4 | 1 | Keys were up to 800 ms late. Reads after seven losses went unchecked, since the client gave up before their errors came. |
| ae1a7db4 | 2 | A restore's undo was refused, which ended the storm early. |
| ae1a7db4 | 3 | Nothing was violated, but the storm ran out of time on seven cores that other work shared. |
| e2c4ff6c | 3 | Passed. |
| e11a8ff8 | 4 and 5 | Passed. |
| 205779a5 | 2 | Passed. The counts above are this run's. |

The late keys were read while a holder failed. The manual then let a read beside a commit be a second late, so the checker allowed that for a tenth of the keys. e2fe7f4b removed the cause, and the checker lost that allowance.

**A restore could print an undo time that was then refused for good.** That happened if a node of the primary died about when the plan was made, since history cannot cut while the site's time changes hands.
A separate reproduction failed three times of three on ae1a7db4, and passed with no node killed. It still failed on 205779a5. 2e9cb640 fixed it, and the reproduction then passed three times of three. The stories meet the bug only by chance.

Four alarms were the harness's own. It had not made a consumer group, it read the standby before the set-up had arrived there, it expected two export files not to overlap, and it took its own last kill for a crash.
A takeover that seemed to need 26 s was a client that kept asking paused nodes.

## What was not checked

- **Size and pace.** All ran on one machine, at about a thousand requests a second for each pair, with values of up to 100 kB. So it says nothing of lag, of repair starving shipping, of the 1.4x overhead, or of thousands of handoffs. Only the primary had ten logs on a node.
- **Disks.** Full disks, history's floor, a branch's space, and machines with several disks. Torn stripes were met only as the power cuts happened to make them.
- **Sites below full width.** That includes a `3x` site whose nodes stay off after a power cut, uneven power cuts, `accept-loss`, drains and evictions.
- **Other topologies.** Filters, third sites, chains, rings, paused peers, `peer add`, a primary rebuilt on empty disks, and an interrupted seed.
- **A standby that stops confirming** when it cannot serve, and a watermark that is withdrawn after a loss.
- **etcd and identity.** Damaged records, restored snapshots, an emptied member, impostors and foreign files. Verbs that overlap, and killed verbs other than `switchover` and `backup run`.
- **Clients.** Real libraries, RESP3, client TLS, `SCAN`, `WAITAOF`, `XREAD`, and the many commands that the model lacks.
- **Time.** Expiry on a standby, `EXAT`, wrong clocks on most nodes, `settle-outage`, and deadlines through restores, replays, branches and backups.
- **Moving data.** `import`, `export`, S3, `prune`, a restore beside writes to its keys, and upgrades from 0.3.0 or earlier.
