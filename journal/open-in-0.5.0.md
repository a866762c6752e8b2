# What became of the losses and wrong answers of 0.4.1

A study listed 29 of them. This is their state on the day that their fixes landed, before any release. A model made the table from the code's tests and the authors' reports, and reran none of the fixes' tests.
[Known issues](../docs/reference/known-issues.md) has the users' list. A *limit* is one that [no server could notice](proofs-0.5.0.md). A star marks an open part that has no test which is expected to fail.

| In 0.4.1 | Now | What is left |
| --- | --- | --- |
| A cut-off old primary takes writes. | Fixed [with a witness](witness.md). | A limit without one. |
| A wait succeeds before its write, or after a promotion dropped it. | Fixed for a wait that [names its write](waits-name-their-write.md). | A limit for a bare wait. |
| A transaction runs where its `WATCH` is not in force. | A limit. | **Open**\* where the cluster had the watch and lost it. |
| `settle-outage` expires keys early. | Fixed: [it is gone](nobody-settles-an-outage.md). | |
| A standby is read short while its source knows better. | [Fixed](doubts.md#arrears). | It gives errors instead. **Open** once that source dies: [`promote` does not always warn](bugs/standby-that-was-told-of-a-loss-is-promoted.md). |
| Emptied nodes found a cluster beside absent data. | [Fixed](bugs/recover-chooses-between-two-clusters.md). | |
| A site that is put back serves its past. | A limit with nothing in reach. [Twin owners](bugs/former-owner-moves-its-twins-pointer.md) and [a slow link](bugs/slow-link-delays-a-late-witness.md) are fixed. | **Open** where a round trip of 2 s lets no connection be made\*, after `recover --force`\*, and beside a later receiver\*. |
| `SCAN` misses keys after a log moves. | [Fixed](scans-repeat.md). | **Open** if nodes exchange addresses. A slot map over an hour old is outside the promise. |
| A peer that never heard of its pause is promoted without a warning. | Fixed with a witness. | A limit without one. |
| A resent command counts twice. | A limit. | |
| `recover` misses a disk that is emptied while it runs. | [Fixed](bugs/recover-misses-a-disk-emptied-meanwhile.md). | |
| Before finalizing, an earlier promotion wins, a refilling standby needs no `--force`, and a clone confirms from anywhere. | Fixed by [the floor](floor.md). | |
| Before finalizing, a restore shows half a collection, idle times omit outages, and an export omits its filter. | Fixed by the floor. | An old copy may say that its filter is unknown. |
| Backups of 0.4.0 restore a filtered mix, a fork that was given up, or a lost time. | [Refused by name](old-data-in-doubt.md). | **Open**\* if the standby that gave the base was narrowed and promoted between two runs of 0.4.0. |
| `replay` tears a trimmed transaction of an export of 0.4.0. | [Fixed](bugs/replay-of-rows-tears-a-transaction.md). | |
| `HARBOR.LOG` without a token reads across a fork. | [Fixed](bugs/import-follows-across-a-fork.md). | **Open**\* on a standby, for a loss of its source that no remembered term names. |
| Keys are late after slow clocks or promotions. | Narrowed. A limit if all clocks in reach fall behind. | **Open**: [a message's delay for each promotion](bugs/promotions-make-keys-late.md), and clocks of etcd or a witness that are not asked\*. |
| A backup restores a receiver's drill. | [Narrowed](bugs/rejoined-receiver-ends-its-backup.md). | **Open** if the peer lost its right after the agent's last run, or 0.4.1 stored the drill\*. |
| A cutover closes a replaced primary, or its source reopens. | [Refused](bugs/cutover-closes-a-replaced-primary.md) without the operator's word. | |
| An import makes its source evict keys, or keeps deleted keys. | Refused beforehand. | **Open**\* while the import's process is stopped. |
| Another cluster's files of 0.1.0 are served. | [Fixed for tables](bugs/recover-takes-another-clusters-directory.md). | **Open** for entries and directories, which have no checksum outside their copies. |
| A peer ships in another's name. | [Fixed](bugs/a-peer-can-answer-for-another.md). | |
| A hostile receiver stops a log. | **Open.** | [Four designs](bugs/a-receiver-stops-a-log.md) need a model first. |
| More than m disks lose a log's end without a trace. | A limit. | |
| A clone at the original's addresses confirms writes. | A limit. | |
| A backup without its newest round passes for an older one. | A limit. | **Open**\* in a bucket that keeps versions. |
| A node changes racks, and all copies are briefly in one. | [Fixed](bugs/rebuild-misses-a-change-of-domain.md). | |
| A crash forgets damage that was just found. | [Fixed](bugs/damage-is-forgotten-when-its-log-moves.md). | A crash before the holder's check still does. The next read or scrub finds it. |
| A lone etcd misses damage to an old revision. | [Fixed](bugs/lone-etcd-misses-a-damaged-revision.md). | |

Testers found new bugs in several of the larger fixes within the hour, so more remain. The hangs and outages are in the known issues.

## Also open, from testing those fixes

| What | State |
| --- | --- |
| A standby that lost confirmed entries is promoted without `--force`, if its source's probe beat its question. | It has a test, and needs a new field in `Recalled`. `status` can also say that a site would serve at once where `promote` refuses. |
| A primary that is put back whole to a time without a pact serves after a fenced promotion.\* | The guarantee now excludes this. That is a limit only if the snapshot records no witness. Otherwise such a site could wait for the witness or its heir at a cold start, which was not tried. |
| `witness remove --force` leaves the old pact grantable, and a `promote` that is killed in its wait leaves no site serving.\* | [The fence's testing](testing-the-fence-0.5.0.md) has both. |
| An export that 0.4.1 wrote during an unmeasured outage can replay a deadline early.\* | [Found by a tester](testing-time-and-scans-0.5.0.md). |
| One large hedged batch can leave a quiet node with no budget for copies, so a silent lander then costs 2 s.\* | New with the shared window. [Found by reading](second-look-0.5.0.md), and not reproduced. The budget should also be repaid by time. |
| Catch-up after a 2 s cut of a tight link took 12, 14 and 16 s on real TCP, where the link needs 7.4. | The aim is 1.25 times. The machine was crowded. |
| On real TCP, no connection is made at a round trip of 2 s or more.\* | Three fixed times in `tls_channel.cc` must grow together. |
| `SCAN` fails while etcd is down, and before finalizing for an hour after a start or a move. | 0.4.1 answered in both cases, but could miss keys. |
| etcd keeps an empty key for each log and past owner. | Nothing deletes it. |

## Not checked, and not done

- **Nothing was measured for speed.** Shipping's window, the detours, the witness and the claimant's key all landed without a benchmark, so the next comparison with 0.4.1 must look for their cost.
- No tester who did not write them has run the shared window, the detours, the slow first question, the check of 0.1.0's tables, or the refusal to promote a standby that was told of its loss. The first two were read.
- These changes have no model: the trimmer's skipped checkpoint, a stopping lander's last commit, the claimant's key, and the floor's rules for promotions and reigns.
- Only the directed stories of the witness have one. The random seeds have none.
- Hedging shares its timer, but still has two waiting loops.
- `Cluster::unstored_word` and one check of level 3 in `open_log.cc` are dead code.
- The hangs of small `3x` sites, full disks, streams below full width, old peers and reseeds were not started.
- The invented words are not renamed, `log_host.cc` is not split, rollbacks have no one interface, and the Redis client is still in the benchmark's folder.

## Old reproductions

The testers' 218 scripts of fixed bugs and of wrong answers ran on one build, shortly before the last dozen fixes, and none showed its bug. 213 passed at once, and two more when given over six minutes.
One needs etcd 3.4.16, and one found the crowded machine too slow, so those two did not run. Another passed once it founded its cluster with every node.
Some ran as mended copies: those that used `settle-outage`, founded a partial cluster, or need the new flags of imports and backups.
