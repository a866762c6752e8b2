# One history for a cluster

## The problem

Each log chose its source alone, and an era was only a count. On a12d0b9, scripts against real processes showed:

- Two primaries filled one empty standby, some logs each. It was "current", and could be promoted.
- A third cluster went back to a fork, and the deposed primary shipped the dropped entries to it again.
- A deposed primary that was promoted back took DR's era, and both went on taking writes.
- A primary on empty disks accepted `SET NX` of a key that its promoted DR held.

## Decisions

These were argued, not measured: none is on the path of a write.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the choice made? | `Settings.followed`: one etcd transaction for each promotion. A log binds it before it takes entries, so `recover` finds it. Shipping in a new era waits for the standby's etcd. | In each directory: logs would still race. |
| When does a standby join? | When a source that could ship asks it to, at one more round trip for each era. | On any probe. A copy that was removed as a peer and promoted for a drill probes its old source, and would depose production through a relay. |
| What does a relay offer? | The reign of its log's last entry. | What its cluster follows: one of its logs may be a fork of that. |
| Two promotions in one era | A stamp: wall time, then random bits. Any order is safe, and the operator means the later one. | Cluster ids: half the time the site that has the clients yields. Packing the stamp into the era: stored eras would need converting. |
| Who counts as rebuilt? | A primary in era 1, when a peer has another history from a cluster of its name. | Any foreign peer: a misconfigured staging cluster could depose production. |
| When does it ask? | Before its logs exist, for at most 3 s. The peer tells it too. | Waiting for an answer: a primary could not start without DR. |
| Is the primary healthy? | Each sink asks the node that last probed it, for at most 1.5 s in all. | Watching for batches: those in flight outlive a dead primary, and an idle one sends none. |

## Left

- A rebuilt primary that cannot reach its peer, nor be reached, serves as an empty one until it can.
- A peer knows only its last source's name. One that has since rejoined a third cluster does not recognise a rebuilt primary.
- Two unrelated primaries of the same name that share a peer cannot be told from a rebuilt one. The one that the peer does not follow stops,
  until it is promoted.
- A log that cannot be taken over holds up the whole promotion only if its mark in etcd is 0, since as a primary an unfilled log would answer nil.
  Any other is left for later, after 30 s. If its seed was unfinished, it gives errors once it opens.
