# Silence is taken for "no"

**Found by** a model reviewing the design.

**Showed** With etcd restored and the nodes off, `peer pause` wrote to the old etcd, and `recover --force` then dropped the pause. In the simulator, a peer whose answer took over a second never told of lost entries, and emptied nodes founded a cluster beside veterans that were silent for a moment.

**Cause** Each of these polls turned a missing answer into `false`.

**Fix** `Poll` lists who answered and who was silent, and `Truth` has three values. Neither converts to `bool`. Each caller now chooses:

| Question | On silence |
| --- | --- |
| Is etcd old? | A command asks for 30 s, and then fails without a change. `recover` no longer says that it is not needed. |
| Did this log have more entries? | A takeover waits up to 8 s for a peer that has shown a sign of life, and otherwise goes on. Later questions double their patience, up to 8 s. |
| Has a node been in another cluster? | A founder waits for one that hangs. [If its cluster is a standby](founder-goes-on-beside-a-silent-node.md), it goes on after 15 s, and the watcher keeps asking. |
| Is the primary alive? | See [the entry on `promote`](promote-takes-a-pause-for-death.md). |

A takeover cannot wait for ever, since a standby must open without its primary.

**Test** `EtcdRestoredLive.IsNotChangedWhileNoNodeAnswers`, `LostTail.APeerIsHeardThoughItsAnswerIsSlow`, `Witnesses.ThatAreSilentForAWhileStillKeepAClusterFromBeingFounded`.

**Cost** No setting can be changed while every node is off. A new cluster with a silent machine starts 15 s later.
