# What became of the losses and wrong answers of 0.4.1

A study listed 29 of them. This is their state on the day that their fixes landed, before any release. A model made the table from the code's tests and the authors' reports, and reran none of the fixes' tests.
[Known issues](../docs/reference/known-issues.md) has the users' list. A *limit* is one that [no server could notice](proofs-0.5.0.md). A star marks an open part that has no test which is expected to fail.

| In 0.4.1 | Now | What is left |
| --- | --- | --- |
| A cut-off old primary takes writes. | Fixed [with a witness](witness.md). | A limit without one. |
| A wait succeeds before its write, or after a promotion dropped it. | Fixed for a wait that [names its write](waits-name-their-write.md). | A limit for a bare wait. |
| A transaction runs where its `WATCH` is not in force. | A limit. | **Open** where the cluster had the watch and lost it. |
| `settle-outage` expires keys early. | Fixed: [it is gone](nobody-settles-an-outage.md). | |
| A standby is read short while its source knows better. | [Fixed](doubts.md#arrears). | It gives errors instead, [also once that source has died](bugs/standby-that-was-told-of-a-loss-is-promoted.md). |
| Emptied nodes found a cluster beside absent data. | [Fixed](bugs/recover-chooses-between-two-clusters.md). | |
| A site that is put back serves its past. | A limit with nothing in reach. [Twin owners](bugs/former-owner-moves-its-twins-pointer.md) and [a slow link](bugs/slow-link-delays-a-late-witness.md) are fixed. | **Open** where a round trip of over 2.5 s lets no answer through\*, after `recover --force`, and beside a later receiver. |
| `SCAN` misses keys after a log moves. | [Fixed](scans-repeat.md). | A slot map over an hour old is outside the promise. |
| A peer that never heard of its pause is promoted without a warning. | Fixed with a witness. | A limit without one. |
| A resent command counts twice. | A limit. | |
| `recover` misses a disk that is emptied while it runs. | [Fixed](bugs/recover-misses-a-disk-emptied-meanwhile.md). | |
| Before finalizing, an earlier promotion wins, a refilling standby needs no `--force`, and a clone confirms from anywhere. | Fixed by [the floor](floor.md). | |
| Before finalizing, a restore shows half a collection, idle times omit outages, and an export omits its filter. | Fixed by the floor. | An old copy may say that its filter is unknown. |
| Backups of 0.4.0 restore a filtered mix, a fork that was given up, or a lost time. | [Refused by name](old-data-in-doubt.md). | **Open**\* if the standby that gave the base was narrowed and promoted between two runs of 0.4.0. |
| `replay` tears a trimmed transaction of an export of 0.4.0. | [Fixed](bugs/replay-of-rows-tears-a-transaction.md). | |
| `HARBOR.LOG` without a token reads across a fork. | [Fixed](bugs/import-follows-across-a-fork.md). | |
| Keys are late after slow clocks or promotions. | Narrowed. A limit if all clocks in reach fall behind. | **Open**: [a message's delay for each promotion](bugs/promotions-make-keys-late.md), and clocks of etcd or a witness that are not asked\*. |
| A backup restores a receiver's drill. | [Narrowed](bugs/rejoined-receiver-ends-its-backup.md). | **Open** if the peer lost its right after the agent's last run and its primary is not asked or is silent, or 0.4.1 stored the drill\*. |
| A cutover closes a replaced primary, or its source reopens. | [Refused](bugs/cutover-closes-a-replaced-primary.md) without the operator's word. | |
| An import makes its source evict keys, or keeps deleted keys. | Refused beforehand. | **Open**\* while the import's process is stopped. |
| Another cluster's files of 0.1.0 are served. | [Fixed for tables](bugs/recover-takes-another-clusters-directory.md). | **Open** for entries and directories, which have no checksum outside their copies. |
| A peer ships in another's name. | [Fixed](bugs/a-peer-can-answer-for-another.md). | |
| A hostile receiver stops a log. | **Open.** | [Five designs](bugs/a-receiver-stops-a-log.md) were weighed, and none is modelled or built. |
| More than m disks lose a log's end without a trace. | A limit. | |
| A clone at the original's addresses confirms writes. | A limit. | |
| A backup without its newest round passes for an older one. | [Fixed](bugs/deleted-round-passes-in-a-bucket-with-versions.md) in a bucket that keeps versions. | A limit in any other store. |
| A node changes racks, and all copies are briefly in one. | [Fixed](bugs/rebuild-misses-a-change-of-domain.md). | |
| A crash forgets damage that was just found. | [Fixed](bugs/damage-is-forgotten-when-its-log-moves.md). | A crash before the holder's check still does. The next read or scrub finds it. |
| A lone etcd misses damage to an old revision. | [Fixed](bugs/lone-etcd-misses-a-damaged-revision.md). | |

Testers found new bugs in several of the larger fixes within the hour, so more remain. The hangs and outages are in the known issues.

## Also open, from testing those fixes

| What | State |
| --- | --- |
| `witness remove --force` leaves the old pact grantable, and a `promote` that is killed in its wait leaves no site serving. | [Both are fixed](failover.md). |
| An export that 0.4.1 wrote during an unmeasured outage can replay a deadline early.\* | [Found by a tester](testing-time-and-scans-0.5.0.md). |
| Catch-up after a 2 s cut of a tight link [takes 10 to 13 s](second-copies.md#results) on real TCP, where the link needs 7.4. | The aim is 1.25 times. The machine was crowded. |
| Before finalizing, `SCAN` fails for an hour after a start or a move. | 0.4.1 answered, but could miss keys. |
| etcd keeps an empty key for each log and past owner. | Nothing deletes it. |

## Not checked, and not done

- The fixes of the wrong answers were timed only together, three runs each on a quiet machine (`bench/targets.py healthy kill --fill 0.2 --seconds 8`). A write cost 71, 72 and 77 µs on 0.4.1, and 68, 80 and 74 on 69cca767.
  The lag at an owner's kill was 143, 205 and 180 ms, and then 221, 191 and 213.
- No tester who did not write them has run the shared window, the detours, the slow first question, the check of 0.1.0's tables, the refusal to promote a standby that was told of its loss, the check of a primary's start, or `SCAN` without etcd. The first two were read.
- These changes have no model: the trimmer's skipped checkpoint, a stopping lander's last commit, the claimant's key, and the floor's rules for promotions and reigns.
- The hangs of small `3x` sites, full disks, streams below full width, old peers and reseeds were not started.
- The invented words are not renamed, `log_host.cc` is not split, rollbacks have no one interface, and the Redis client is still in the benchmark's folder.

## Open after the work on lag, reads, placement and failover

[Where the time goes](where-the-time-goes.md) has the figures. Much of this work landed on a machine too crowded for its authors to run every test, so the full CI was its first whole run.

| What | State |
| --- | --- |
| Users | When both sites change one user in a cut, one whole account wins with no warning, which can undo a lowered access or a new password. A removed peer can still change users, and a loopback standby with no user left is open after a restart. [None has a test](bugs/earlier-change-undoes-a-removal.md). |
| Automatic failover | One that is called off after its grant can stop both sites, or a later cold start. Both have tests. A standby that was put back whole once promoted itself without 20 confirmed writes; that has none. The random stories beside a witness do not check the fence. |
| The promoted site | Its write p99 is seconds on noisy machines, where the aim is 100 ms. |
| A write's latency and CPU | Unchanged at scale. A log has one batch under way, and a stream one stripe. The watermark's probes still ask the holders, which is the primary's most frequent call. |
| A moved log | It still waits for its owner on DR, for three commits. [The cure](heirs-and-the-sink.md) is modelled and not built. Both owners silent once cost 517 ms. |
| Writers resume | After 120 to 166 ms for a kill, and 447 to 599 for a silence. One silence took 1,823 ms, which was not traced. |
| Shipping before replying | It does not hold for a large burst or value, a full link or a rate limit. On a lightly loaded pair it doubles the link's bytes, and DR uses 1.5 times the CPU. Its cost in write latency beside 0.4.1 has no quiet measurement. |
| `KeepingHistory.AFloodStopsShippingButNotTheFloorAndThenThatPasses` | It ended with no progress and full disks at 54474c83, and passes since other changes of timing. **It was not traced, so a hang may hide there.** |
| `test_overhead.py` | DR held 1.66 and 2.06 times the data outside history in two runs. Three runs at once on one disk gave 1.46, 1.86 and 2.67, and the last was the same half a minute later. **The cause is a guess:** a compaction that ends after a checkpoint leaves its inputs until the next. The test now takes up to 12 more checkpoints, with the same bounds, so it is looser. A leak that a checkpoint frees would now pass. |
| `promote` | It twice took over 40 s after a power cut in DR, on that machine. Not traced. |
| `SCAN` with etcd down | It asks only the members in its own view, so it may miss a node that has just joined. Read, not provoked. |
| Not built | Confirming alone while DR is away, errors for overload, encryption, and all of a split but [its map](log-map.md). |
| Built and not landed | [14 of 18 holders](more-late-holders.md). |
| No model | Warm heirs, users at both sites, the map of loads, a batch that lands beside a slow sink, and `SCAN` without etcd. |
| No tester | Placement by load, the map of slots, warm heirs, the change of term in one commit, and going around a slow sink. |
| Tests made narrower | Two of `ShippingByNode`, `ABatchThatIsRefusedInABundleDoesNotCount` and one of pacing now force rounds. Nothing bounds the messages and bytes of the default path. |

## Old reproductions

The testers' 218 scripts of fixed bugs and of wrong answers ran on one build, shortly before the last dozen fixes, and none showed its bug. 213 passed at once, and two more when given over six minutes.
One needs etcd 3.4.16, and one found the crowded machine too slow, so those two did not run. Another passed once it founded its cluster with every node.
Some ran as mended copies: those that used `settle-outage`, founded a partial cluster, or need the new flags of imports and backups.
