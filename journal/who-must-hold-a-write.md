# Who must hold a write

**Problem** Models that tested 0.4.0 found four ways in which a peer that could be promoted lacked a confirmed write: a [pending filter](bugs/pending-filter-drops-a-peer-from-confirming.md), a [wait through a third site](bugs/wait-confirms-an-ended-era-through-a-third-site.md), an [old pause](bugs/pause-outlives-its-reign.md), and [any pause](bugs/unawaited-peer-is-promoted-unasked.md).
Replies and waits each had a rule of their own, the rules rested on an owner's memory, and `promote` knew nothing of them.

**Invariant** Every peer that is awaited, and has caught up, holds every confirmed write of the keys that it keeps. A site that can learn that it is no such peer is promoted only by force. `src/cluster/members/awaited.h` states it.

| Record | Where | What it is for |
| --- | --- | --- |
| The primary's *word*: its peers, and since when each is awaited | The settings of every site | `ChangeSettings` derives it, so no verb can forget it. Sites pass it on, and `promote` asks all that are in reach. |
| A *goal*: the primary's end when this peer began to be awaited | Each log of a standby | It tells "has not caught up" from "lags". |
| *Evidence*: a peer's real filter, and a position that it once confirmed | Each log of a source | An heir need not guess. With none, it waits for the peer for every key. |

## Options

| Option | Outcome |
| --- | --- |
| Refuse a standby that is behind the primary's last known end | Rejected. Each new owner tells a later end, so an ordinary standby would need force in a disaster that first moves logs. The model's `LATEST_GOAL` shows it. |
| Let the standby note "paused" and "resumed" as they arrive | Rejected. A peer that was down misses both, and that is the usual reason for a pause. So the word says since when. |
| Let the primary clear a flag once all logs have caught up | Rejected by reasoning. The news lags the data, so a peer that `status` shows as current could be refused. |
| Store the widest filter in the settings | Rejected by reasoning. Nothing there knows when every log has been seeded anew, or what 0.4.0 left. |
| Make every wait with no peer's name await all peers | Not done. Such a wait promises one holder, and is meant to answer 1 after a promotion once a new standby is seeded. Only a wait with an era promises more. |

**Wrong guess** That a standby could store the word at any time. A change of its settings revokes its landing grants, and seven tests of landing failed when the first word came two seconds in. It now comes with the reign that the standby joins.

## The case that no site can tell

Take two runs. In both, c is cut off from all sites at one moment, the primary is lost later, and c is then promoted with no other site in reach. In the first the primary confirms nothing meanwhile. In the second an operator pauses c, and the primary confirms writes with b.

c has the same disks and the same etcd in both, and gets no message in either. So `promote` does the same in both. The first is the ordinary disaster, which must need no force. The same holds if the sites in reach never heard of the pause either.

Only a pause that needs the peer's consent would close this, and a pause exists for a peer that is down. A lease that c must renew would make every standby need force once its primary had been gone for that long.
`testkit/model/check.py --model=awaiting NO_EXCEPTION` finds such a run, and the search without that macro finds no other loss.

## Checks

`awaiting.pml` has three sites, filters, pauses, changes of role and moves of the log. It holds in 6.8 million states with two writes and three rulings. Nine weakened rules fail, and four of them are those of 0.4.0.

A story of `ConfirmingStories` pauses, removes and filters two standbys while links fail and logs move, and audits each that needs no force. Its 30 seeds pass. With the guard taken out, 22 fail, and with 0.4.0's rule for filters, 3 do.
It has no waits and no changes of role. Directed tests and the model cover those.
