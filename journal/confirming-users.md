# The reply is the confirmation

## The problem

`WAIT` and `HARBOR.WAIT` name no write. A cluster library sends a write again, unseen, after `MOVED`, `NOSCRIPT` or a broken connection, and may route the wait elsewhere.
[Several guards](waits.md) guess whether a retry is still to come, and [a proof](bugs/wait-in-a-later-packet-misses-its-write.md) shows that no guess can be right.
Two more holes had the same root: a wait for a write that a promotion dropped, and a deposed primary that serves reads until it hears.

## The options

| Option | Why not |
| --- | --- |
| More guards | The proof: the safe and the unsafe run send the same bytes. |
| A flag on the connection | It vanishes when the library reconnects, and nothing says so. |
| A new command, or a token that names the write | Applications must change, lock libraries cannot, and some libraries route an unknown command anywhere. |
| Every reply waits | It is required that primary writes never wait on DR. |
| **A property of the user** | Chosen. Every library logs in again on each new connection. |

These were reasoned, and only the last was built.

## The invariant

A confirming user gets a reply that shows anything of a log only once a peer which keeps the reply's keys holds that log through an entry that is at or after all that the reply shows,
was committed after the command reached the log, and was written by the same owner in the same reign. 
Every other peer that keeps any of those keys holds that entry too, or is paused, or is being seeded and cannot be promoted without it. `src/front/resp/confirmation.h` keeps both.

## Decisions

**An entry is the proof of freshness.** The receipt has to be requested after the command. A new message from source to sink would need its own path through landers, doors and relays, and its own place in the landing model.
An entry that did not exist before the command cannot be in an earlier receipt, and a write is such an entry already. So commits, shipping and the models are unchanged. The price is an empty entry for reads, shared by all reads of that moment.

**The goal is the log's end when the job finishes,** and not the job's own position. A read that shows a key as expired commits an entry of that time after its snapshot, and the peer must have that too.

**Keys are noted as they are used.** A script may use keys that it has not declared. Counting only peers with no filter, as `WAIT` does, would have refused every lock library on a filtered pair.
So each command narrows the set of peers that may confirm, and one that would empty it fails its whole request.

**A second `Budget`, for the whole connection.** The first design moved only held replies to an account of their own. Then each move between the two frees one of them, and lets the next connection make a large reply, so neither bounds anything.
A connection that logs in as a confirming user now moves all that it holds, and the existing rules for taking turns apply.

**An unknown outcome is answered.** For other users it closes the connection, and the library sends the write again. Here it is `UNCONFIRMED`, as is every request that was in flight behind it.

**A standby refuses such a user's reads too.** It could serve what two sites hold, but not what is current, and a payment that tries the sites in turn must pass it by.

**The timeout is 1.5 s.** It has to end before a library's own, or the library resends. It is a setting.

## Several peers

At first any one peer confirmed each reply. With two standbys, [neither then had every confirmed write](bugs/two-standbys-each-lack-confirmed-writes.md).

| Option | Verdict |
| --- | --- |
| Promote the one that holds the most | There may be none: each can lead in another log. |
| The user or the cluster names one peer | It needs a new setting at every site, which each switchover outdates, and the other standby still looks safe to promote. |
| A majority of the peers | A promotion would have to merge logs from several sites. |
| **Every peer that is not paused** | Chosen. It stores nothing new. The price is that one dead standby stops confirming users until an operator pauses it. |

**A peer that keeps only some of a request's keys is awaited too.** Otherwise its promotion would lose a confirmed write of a key that it keeps.

**A paused peer confirms nothing,** even what it holds. At first it did, and the simulator found the hole in 2 seeds of 30: when both peers were paused, the one that was ahead released the waiting replies, and no peer was left that had them all for certain.

**A peer is not excused just because it is being seeded.** That was the first proposal, and has a hole: the peer becomes promotable at the newest entry that its rows reflect, and what was confirmed during its replay lies beyond that.
The sink records that entry before it acknowledges each piece. So the acknowledgement serves as a receipt for all before it, and needs neither a new message nor a clock.
Excusing it until the last piece is read would be quicker, but another source may finish the seed meanwhile.
Replies still wait during the replay. To spare them that, the source would have to move the seed's end on while the sink replays. That was not built, since a seed through a standby holds up nothing.

**The old primary is awaited after a promotion.** It can rejoin at any moment and then be promoted, and a log's owner cannot tell a peer that never answered from one that answered the owner before it. `promote` and the error name `peer pause`, and `rejoin` ends the pause.

**A standby's own peers are not awaited.** The primary does not know them. So chains and rings confirm at the speed of their first link.

The simulator cuts the links to two standbys in turn, one of which may be filtered, paused or seeded meanwhile. It then promotes and audits each. The first rule loses a confirmed reply in 18 seeds of 30, and excusing a peer for its whole seed does in 1. The chosen rule passed 240.

## What it costs

One client, on 5 + 14 nodes with a round trip of 40 ms, on a busy machine; 60 calls each.

| Call | Median, ms | Worst, ms |
| --- | ---: | ---: |
| `SET` of a plain user | 2 | 7 |
| The same, and then `HARBOR.WAIT` | 47 | 57 |
| `SET` of a confirming user | 47 | 114 |
| Its `GET` | 48 | 58 |
| Its pipeline of 1,000 reads and writes | 51 | 66 |

While each of the five nodes was stopped and started in turn, 32 confirming clients got 8,798 replies and no `UNCONFIRMED`, since a former owner ships its last entries. Four calls met a connection that the stopping node had closed.

**Where the time went later.** On 10 + 18 nodes of a busy machine, by the stages' means, one run each:

| Confirmed writes, ms | Reply p50 | Until it is shipped | The lander's trip |
| --- | ---: | ---: | ---: |
| One at a time, with rounds of 16 ms | 49.7 | 3.0 | 46.8 |
| The same, [shipped before replying](shipping-before-replying.md) | 47.1 | 1.2 | 45.8 |
| Eight clients a log, with rounds | 63.5 | 13.2 | 47.3 |
| The same, shipped at once | 49.2 | 1.5 | 45.9 |
| 28,000 a second, with rounds | 64.0 | 15.5 | 47.5 |
| The same, shipped at once | 58.9 | 4.4 | 48.9 |

So the round was the one wait that confirming did not need, and it is gone. The trip is 40 ms of link, 2.3 to 3 of the standby's commit, and 3 to 6 besides, most likely the lander's pace and its wait for a tick's other messages.
A flag that makes the lander commit at once could save those, at up to one more stripe for each message. It was not built: at full size landers commit back to back anyway.

## How it was checked

The real `Session` runs on the simulator's nodes, and payers judge each reply through faults, promotions, rejoins and switchovers. Three rules were broken on purpose:

| Broken rule | Seeds that catch it, of 30 |
| --- | ---: |
| Any watermark will do | 17 |
| No new entry is needed | 1 |
| The goal is any new entry, and not the log's end | 0 |

A batch usually carries both entries, so the last has a directed test: `ConfirmingTest.ANewEntryIsNotEnoughIfItIsAheadOfTheWrite`.

**Wrong guesses.** That every library would show `UNCONFIRMED`: Glide's own timeout ends first. And a read asked for its entry both when it began and when it ended, which could commit two.

## What stays

Bare waits can still be fooled, for users that do not confirm. They keep their meaning and their guards, and the known issue stays, with its two expected failures.
