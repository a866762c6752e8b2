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

## Open after the work on lag, placement, failover and encryption

[Where the time goes](where-the-time-goes.md) has the figures. The changes to commits, streams, grants, reads and keys were written side by side, and most landed before they had been built together. Six testers then had about 25 minutes each.

| What | State |
| --- | --- |
| Erasure | A deleted value can outlive `keys retire`, if a `verify` or a seed held an older snapshot, or if the cache stored an old table under the new key\*. The manifest can keep key names. |
| Key rings | A ring can go stale between a command and its copying, and only `keys status` shows that. With etcd lost, `recover` after `unretire` still failed; that was not traced. |
| Users | Three sites that settle rival changes can leave a field empty, so that a user cannot log in or, by reading, stops confirming. |
| Automatic failover | An heir that is put back can forget that it ended a pact, and pass for fenced. `recover` can forget a time in which a site answered alone\*. node-redis can still hang. |
| `SCAN` | It can miss keys if a new node alone reaches etcd while a log moves. |
| The promoted site | Its write p99 was 3.5 and 21 s at a tenth, against 1.9 on 0.4.1. **A move may stall a pipelining client for 8 to 18 s**\*. One run on one machine had 6,412 writes refused. None of this is traced. |
| Exposure | One kill cost 974 ms at a tenth, and both owners silent cost 511 ms in one run of eight. Neither is traced. |
| Writers resume | After about 108 ms for a kill and 451 for a silence, on a crowded machine. Detection is unchanged. |
| [Rebuilds](rebuilds-in-a-row.md) | They ran at 0.31 of the goal's pace. The fix has only been simulated. |
| Shipping before replying | It does not hold for a large burst or value, a full link or a rate limit. |
| A weaker promise | A full standby now trims what `promote --consistent` needs after 0.5 to 2.5 s, not 15. The promotion then refuses. |
| Untraced hangs | `KeepingHistory.AFlood...` hung once at 54474c83, and 36 seeds did not repeat it. `promote` twice took over 40 s on a crowded machine. Seed 51026 outlasts the simulator's CPU limit, and was not run to its end. |
| Not built | Errors for overload, bounds on one request, revoking certificates, narrow rights, seeding from a backup, fewer copies on a primary, the operators' tools, and all of a split but [its map](log-map.md). Of the hangs, only those of small `3x` sites and full standbys were touched. |
| No model | Keys, the early trim of a full standby, the map of loads, a batch that lands beside a slow sink, and users on three sites. The search of overlapping stripes with a spare was stopped unfinished. |
| No tester | Placement, the map of slots, warm heirs, seeds that wait in line, the paced cache, repair's new steering, and the repeated claim of a grant. Overlapping stripes were tested only in the simulator. CI never runs the optimized program. |

### Tests that changed

| Test | Change | Who else checked it |
| --- | --- | --- |
| `test_overhead.py` | It is strict again, and leaves out the reserve's files, which were the cause. My guess about compactions was wrong. | I read it. |
| The simulator's monitor of trims | **It is looser than the guarantee:** it excuses any log numbered 4 or more whose peer is empty, whether or not it waits in line. | A tester found that, and it is not mended. |
| The same monitor | It no longer takes back a peer whose removal is stored. | I read it. |
| `NewTerm.ASlowSinkCostsThreeOfItsCommits` | **Looser:** it allows a fourth commit if the heir shipped its predecessor's tail. A trace showed that commit, in one of its four cases. | Nobody |
| `BatchesAhead.LateAndLost...` | Its losses start later and are twice as likely. The gap between batches ahead was set to 24 ms to meet another test's bound on messages. | A tester only read it. |
| `CoveredWrites.TheyStayThough...` | Its set-up waits for the state that it had assumed. | Nobody |
| `ReadProofs.OnABusyLogAskNoHolder` | It allows two rounds, and only while a commit is overdue. | A tester, who added the bound |
| Two of `Takeover`, others of `NewTerm`, and those of called-off failovers | They force the path that they test. | Testers. One made `ASourcesHeirNeedsNeither...` strict again. |
| Two of `ShippingByNode`, and two more | They force rounds. Another test now bounds the default path's messages. | Nobody |

## Old reproductions

The testers' 218 scripts of fixed bugs and of wrong answers ran on one build, shortly before the last dozen fixes, and none showed its bug. 213 passed at once, and two more when given over six minutes.
One needs etcd 3.4.16, and one found the crowded machine too slow, so those two did not run. Another passed once it founded its cluster with every node.
Some ran as mended copies: those that used `settle-outage`, founded a partial cluster, or need the new flags of imports and backups.
