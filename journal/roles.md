# One type for a cluster's role

## The problem

A model's review of 0.3.0 sorted its bugs by mechanism. Roles and exports had 66 in 3,115 lines, or 21 for each thousand, where the average was 5.
The role was three things: an enum of three values, a cut time in the settings, and a record of unfinished work that only commands read.
"Deposed" therefore meant seven different states, and 59 files compared the enum. Six places assigned it by hand.

Operators paid for that. A standby whose `promote` had been killed said "this cluster is no longer the primary; send clients to the new primary".
A deposed cluster could not say who had deposed it, and advised a `rejoin` that would have made a drill's data the truth.

## The options

| Option | Outcome |
| --- | --- |
| Keep the enum, and add questions such as `TakesWrites()` | Done first, by a script, in 54 files. It changes nothing by itself, but it let the states be added while other work went on. |
| Decode the old record into states, only inside commands | Rejected. Nodes change the role too, when they hear of a promotion, so two functions would have remained, and `status` would have learned nothing. |
| Put all of the state into the settings | Chosen, with one exception. |
| Put the cut's positions there too | Rejected. There is one for each log, and each log stores the settings, so 4,096 logs would store 16 million. They stay in the record, matched to the state by the cut's time. |
| Replace the stored enum by the new type | Rejected. 0.3.0 would call such a record corrupt, instead of asking for a later build. The old fields keep their places, and the state follows at the end. |

The result is nine states, 17 events and one pure function, `Transition`. Its test is the whole table, and it checks four of its five invariants at each step.
`RoleChange`, which signs each step, was sound and stays. Backups and branches have since added two states, two events and a sixth invariant.

Writing the table found three things that the scattered code had allowed.

- A log obeyed an order to go back in any deposed state. It now does so only in `GoingBack`.
- `recover` lost the knowledge that entries might have been dropped, since only etcd had it. The logs now store it.
- `rejoin` could move the followed reign back, on a cluster whose logs were of another history. That is refused.

The Spin model has two clusters and up to three commands at once, in 1.35 million states. Seven weakened rules fail.
I expected an eighth to fail: a pause that outlasts the news of a later reign. It does not with three commands, since every step also compares the followed reign. The rule stays, because `status` would otherwise advise the wrong verb.

A copy for a drill fits as a primary that founds a history of its own: news of another history changes nothing, and a test says so for every state.
Redirecting clients needs the leader's name, which the settings now have.

The review also listed two renderings of an entry's effects. They stay: exports and `HARBOR.LOG` give effects different names and shapes, and users' programs read both.

## Beside two other state machines

I read `raft.go` of etcd-io/raft at b34225c, and `src/vsr/replica.zig` and `docs/operating/recovering.md` of TigerBeetle at aea893f02.

| | etcd raft | TigerBeetle | Harbor |
| --- | --- | --- | --- |
| States | Four, in an enum | Four, in an enum | Eleven, in a variant |
| Data of one state | Fields of the whole struct, such as `leadTransferee`, which `reset` clears | Fields of the whole replica, pinned down by assertions | Inside the state. Only the reserved reign lies beside it, since six states share it. |
| Transitions | Four `become` functions, one for each target | Five `transition_to` functions, most named for their source too | One function, with a case for each event |
| A step that is not allowed | A panic, for three edges | An assertion; the file has about 1,600 | A refusal if an operator asked for it, and no change if a peer did. Only a broken invariant crashes. |
| Effects in a transition | It appends an entry and resets timers, but does no I/O | It starts and stops timers, and starts writes | None. Logs act when they bind the new settings. |
| Is the state stored? | No. A node restarts as a follower, from its term and vote. | No. A replica restarts as `recovering`, from its stored views. | Yes |
| Checked by | Scripted scenarios, and TLA+ | The simulator | The table, Spin, and the simulator's `Crowd` |

Both of them can forget their state, because a quorum will elect a leader again. Two sites have no quorum. An operator decides, the command may die at any step, and the next one must know how far it came. That is why Harbor stores its state, and has more of them.

The likenesses are close where the problem is the same.

- **Hearing of a later term.** `Step` looks at a message's term before anything else, and steps down. `Hear` does so for a reign. Raft also ignores a vote request while it has a live leader, so that a node that returns cannot disturb it. Harbor cannot, since a real promotion must depose a primary that only looks healthy. It makes that check in the verbs, `promote` and now `peer add`.
- **Handing over.** Raft drops proposals while `leadTransferee` is set, and takes them again after an election timeout. That is safe because the heir needs a majority. `Pausing` cannot end on a timer: `Resume` needs proof that the heir was not crowned.
- **Empty disks.** TigerBeetle forbids `format` for a lost replica, since that would deny what it had promised, and offers `recover`, which needs a healthy cluster. `Founding` is the same rule, but does not depend on the operator's choosing the right verb.

What they do better: raft's scenarios are plain text that anyone can add to, and TigerBeetle asserts the state of everything around a transition, such as each timer. Harbor's function asserts only what is in the settings.

## A new primary waits for its peers

A primary that is rebuilt on empty disks looks new to itself. 0.3.0 asked its peers for three seconds, and then took silence for consent, so it answered nil for keys that DR held.

| Option | Outcome |
| --- | --- |
| Wait longer | Rejected. Any limit is passed by a cut. |
| A flag such as `--new` on the first start | Rejected. It ends up in the script that rebuilds the site. |
| Open the logs frozen, and promote them on consent | Rejected. Every first start would go through a promotion. |
| Create no logs until each peer has answered | Chosen. A first start differs from before by one commit to etcd, and three nodes ask instead of every log. |

The file alone is not enough, since `peer add` does not edit it. So the names in the TLS folder count too. A peer that is known only there has no address, and the operator's `peer add` supplies one.
The cost is that a primary does not serve before its standby has first been started, unless it is forced to.
I first let a peer with no log vouch, since it holds nothing. [That was wrong](bugs/emptied-node-vouches-for-a-rebuilt-primary.md): it may be one emptied node of a cluster that has lost its etcd.

## Dialling a silent peer

A study at 600 nodes counted 70 dials for each log in the 7 s after a promotion. Each log's shipper looked for the dead primary by itself.
Counting in the simulator showed a worse case that nobody had listed: before the promotion, each idle log of the standby asks its source what it remembers, at every address, ten times a second.

Now a node's link to a peer remembers that the peer was silent. Its logs then share one round of the addresses, with a pause that doubles up to half a second, and the first answer wakes them all.
These are calls of `mirror.locate` for each node and second, over 20 s, on six nodes whose primary has crashed:

| | 6 logs, before | After | 48 logs, before | After |
| --- | ---: | ---: | ---: | ---: |
| Promoted; the shippers' change | 9.7 | 3.2 | 70.7 | 4.0 |
| Still a standby; the change to its questions | 27.6 | 3.1 | 213.9 | 3.9 |

I expected shipping to resume later after a cut. It resumes sooner: over ten seeds, all eight logs were confirmed after 0.3 to 0.7 s, against 0.3 to 1.7 s. A log's search used to wait for its lost calls to time out, and the shared round does not.
Where connections are refused at once, the pause can add up to 0.3 s to the former 0.2 s; I did not measure that.

Two callers still ask for each log, and at every address: a takeover's question to its peers, and `promote`'s search for a healthy primary. Each runs once, and a silence that is half a second old is not good enough for them.
