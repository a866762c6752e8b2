# The independent check of 0.5.0

A model that wrote none of Harbor listed the promises of the requirements and of [the manual](../docs/concepts/guarantees.md). It recorded what clients sent and got back while real processes failed, and checked the record. It had about an hour.
No confirmed write was lost, and no read was wrong. There were [three finds](#finds), one of which is a wrong answer of a wait. The checkers are not in this repository.

## How it checks

Every run has a `3x` primary, an `rs(10,4)` standby of 14 to 18 nodes, a link of 40 ms, encryption and a witness. All share one crowded machine.

**The checker of reigns** is new, and its pair fails over automatically. Each write appends a unique token to a list, so each reply names a place in that list's history. The lists that both sites hold at the end show which replies survived, through any number of promotions.
Its users are local, following, confirming, and confirming when available. They also pay with the manual's script, name their writes in waits, and scan. One client for each node keeps sending without awaiting replies, to catch an owner that wakes.

**The checker of commands** is that of 0.4.1's tester, mended for this release. It models strings, hashes, lists, sets, sorted sets, streams, expiry, `WATCH` and scripts, and takes the order from `HARBOR.LOG`. Its promotions are an operator's.

| Story | What happens |
| --- | --- |
| Cuts | Each of the seven subsets of the link and the two paths to the witness is cut for 13 s, or until the failover. |
| Storms | Nodes of both sites are killed, stopped, paused, cut off, wiped and drained, and etcd's members fail. Some storms have cuts too, or rotate and rewrite the keys. |
| Disasters | The primary is cut off, killed or paused, and wakes out of reach. Some disasters take m of the heir's disks too. Each ends with `rejoin`, and some with a switchover back. |
| From reading the code | The promoter, its etcd or the witness fails while the primary comes back. The primary is lost just as it stops answering alone, or resumes its heir. The heir lags on a capped link while its clocks step back, or is put back to a snapshot. The policy is manual, and the heir has not heard. |
| Commands | Also one-way cuts, split sites, damaged and old disks, lost etcds, evictions and reseeds. |

## The runs

The checker of reigns judged 28 runs, with 4,829,551 requests, 410 faults of nodes or etcd, 146 cuts, 62 failovers, 9 promotions by an operator and 20 switchovers. The checker of commands judged 15.
The *whole check* is four runs with the cuts, storms, disasters and commands, and takes four minutes on about five cores. Each time it had new seeds.

| Commit | Runs | Result |
| --- | --- | --- |
| 19a037d0, or the server just before it | Four of reigns, and two of commands | One run stopped at the third find, and was not judged. |
| 8f2b431b, whose server is that of ba47a376 | The whole check twice, the stories from reading, and three more of commands | The whole check passed. The other runs showed the first two finds. |
| 1dd3bdd6 with the fix of the first find | The whole check, and four more stalls, with no exception for that find | All passed. |
| 1cc52471, without that fix | The whole check | It passed. |
| 6ecbce4d, with the round's last fixes of the server | The whole check, an heir that is put back, and two more stalls, with no exception | All passed. |

## The promises

A count is of replies, over the runs of the checker of reigns, unless it says otherwise.

| Promise | How it was checked | Count |
| --- | --- | ---: |
| Acknowledged writes are durable, and take effect once | Each is once in the final list, unless a promotion left it behind. | 1,120,659 |
| An error means that nothing changed | No refused token is in any reply, list or export. | 362,443 |
| Reads give exact bytes, and are linearizable without a lease | A primary's reply has all that either site showed before it was sent, and that survived. | 2,412,968 |
| Commands keep their order; transactions and scripts are atomic | A pipeline's states never go back, twin lists agree, and the books balance. | The same |
| A standby shows a prefix, with all that it confirmed | Its states survive, never go back, and include each confirmed reply. | 973,673 |
| A confirming user's reply survives a promotion | It is in the final list. None comes while the link is cut, or before `rejoin`. | 259,263 |
| A reply that was given alone survives a fenced promotion | It is in the final list, and `promote --force` is refused meanwhile. | 88,949 |
| A payment is charged once | Receipts add up to the balance, and each confirmed one is unchanged. | 171,518 |
| A named wait confirms that write | The write survives, and the standby serves it. Dropped writes are named again. **See the first find.** | 63,216 |
| A fenced primary accepts nothing | It serves nothing that is sent after its heir's first reply. 24 kinds of command are also tried at each of its nodes. | 125,001 requests |
| A failover needs consent, and keeps its limit | None is manual, put back, beside a primary that the witness hears, or over the limit. A ready heir does fail over. | 62 failovers |
| Losing only DR or the witness stops no write | No write lacks a lease. The longest gap between writes was 222 ms. | Five subsets, and both kills 18 s apart |
| A following user reaches only a primary; a standby refuses writes | By the roles that etcd showed. | 1,163,332 |
| `rejoin` exports what was left, and a promoted log has no gap | Each such write is exported once, and none that survived. | 29,526 |
| `switchover` loses nothing; the sites converge | The final lists are equal, `verify` passes, and all stripes are whole. | 20 switchovers |
| Commits are shipped before their replies | A paused primary has acknowledged nothing that its heir lacks. **See the second find.** | 37 stalls |
| `SCAN` and `HARBOR.SCAN` miss no key | Each list that existed before is returned, by the second only once. | 5,913 scans |
| A confirmed change of a user stays | No older password or removed user logs in at a site that was named. | 227 changes |
| Encryption | No file of a node, of etcd, of the witness or of an export has the marker that is in every key. | 128,524 files |
| Commands answer as Redis does, with `WATCH`, bare waits, watermarks and deadlines | The checker of commands. Deadlines are judged by the log's own time. | 1,901,392 |

## Do the checkers catch anything?

- The checker of reigns has 32 rules. A violation of each was planted in a real record, and each was caught. One plant was missed at first, since it had left no later write in its log.
- 13 violations were planted in a record of the checker of commands, and all were caught.
- Two were made on real processes. `promote --force --unfenced` beside a primary that answered alone gave 4,109 replies past the fence, 2,806 lost replies and 626 lost payments. Without encryption, the marker was found.
- Nothing was planted for the checks that only await a state: a ready heir's failover, `verify`, whole stripes, and no crash.

## Finds

1. **A wait can answer 1 by a receipt that the peer sent before the call.** The manual says that the peer must speak after the call, but the code asked only that a receipt *arrive* after it. A paused primary woke with one in its socket, and answered 1 to waits that were sent after its standby had been promoted, or killed.
   A script showed that in two runs of three, and in none of three in which the receipt came first. The peer had held each such write, and all survived. It is [fixed](bugs/wait-takes-a-receipt-from-before-its-call.md), and the script then passed nine runs of nine.
2. **A stall just after `harbor user set` strands acknowledged writes.** In 6 of 19 such stalls, the heir lacked 1 to 10 writes of the last 42 ms. One of the six came soon after a full link, which is a stated exception. With 3 s between the command and the stall, it was none of 8, and none in any later run.
   The writes were not of confirming users, and `rejoin` exported them. The ages fit a shipper that stops for a round trip, but the cause is not traced. I first blamed the crowded machine, and then saw it on cores that had priority. The story now waits those 3 s.
3. **A `switchover` that is repeated every second stays refused after a time alone.** It was refused 75 times in a minute, with the peer current. By reading, each try raises the settings' version, and the time ends only after two polls of one version. With no tries, it ended in about 5 s. Nothing is lost.

Four alarms were the checker's own, and it was mended: a fenced primary's answer of 0 to a wait, its first page of `HARBOR.SCAN`, which is only a cursor, scans of a standby that was put back, and a login that raced with a new password.
On programs without the fix, the checker counted the first find apart, and required only that the write survives. That was 10 waits in the later runs.

## Not covered

- History, branches, backups, imports, `replay`, upgrades, `promote --consistent`, filters and a third site.
- Lost unsynced data, torn stripes other than those of killed processes, more than m losses, full disks, and the pace of repair.
- Trimming is checked only through its effects. Clocks changed in one story, and none ran at a wrong rate.
- Retiring keys and erasure, rival changes of users other than passwords, `witness remove`, and real client libraries.
- [A cut-off node that vouches for an ended pact](bugs/cut-off-node-vouches-for-an-ended-pact.md), which another tester found, and its fix. My heir was put back whole, and its etcd noticed the copy.
- Scale: a run has 21 nodes or so, at most 8 logs and a few thousand requests a second. The record does not show which proof a read used. The optimized program of the packages was not run.
