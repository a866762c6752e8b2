# What is open in 0.4.1

This is the state after the third batch of fixes. Models made every find and review. [Known issues](../docs/reference/known-issues.md) has the users' list. A star marks a bug that has no test which is expected to fail.

## Losses and false confirmations

- An old primary that is cut off takes writes, and [a bare wait can overtake its write](bugs/wait-in-a-later-packet-misses-its-write.md).
- Before `upgrade finalize`: [an earlier promotion can win](bugs/a-sites-clocks-order-promotions.md), a refilling standby needs no `--force`\*, and [a backup can follow a given-up fork](bugs/backup-follows-the-fork-of-an-accepted-loss.md)\*.
- [A clone confirms](bugs/a-clone-confirms-for-the-original.md) at the original's addresses, or at any before finalizing\*.
- [A cutover closes a replaced primary](bugs/cutover-closes-a-replaced-primary.md) that has only new replicas. A stricter rule refused ordinary ones.
- [A second reseed keeps no copy of a finished log](bugs/second-reseed-keeps-no-copy-of-a-finished-log.md). Nothing was tried.
- [A site that was put back](bugs/a-past-with-no-trace-in-reach-is-served.md) ignores a peer that was added later\*. [A fix is left to try](proofs-0.4.1.md).

## Wrong answers

- [Watches](bugs/library-sends-a-watched-transaction-elsewhere.md), [scans](bugs/second-scan-on-a-connection-misses-a-move.md), [readers with no token](bugs/import-follows-across-a-fork.md) and [a backup's lost run](bugs/backup-without-its-newest-manifest.md) are narrowed again. Each page has what is left.
- [A standby is read short](bugs/source-forgets-a-watermark-when-its-log-moves.md) after a minute with no entry.
- Keys can expire early by 100 ms for an outage from before finalizing\*, and for 30 s after several small steps of the clocks\*.
- Keys are [late after promotions](bugs/promotions-make-keys-late.md), and [after slow clocks](bugs/clocks-behind-in-an-unwatched-outage.md). NTP's status is left to try for the second.
- A crash can forget [damage](bugs/damage-is-forgotten-when-its-log-moves.md) that a read found in the last second\*.
- Losses that 0.4.0 accepted\*, two corners of its filtered backups\*, an import's lost notes\*, idle times before finalizing\*, a lone etcd's old revisions\*, and mixed files of 0.1.0.

## Hangs, outages and memory

- [Four `3x` nodes wait for one after a power cut](bugs/four-nodes-wait-after-a-power-cut.md). The attempt was taken out. Uneven domains were not attempted.
- [Streams' waits](bugs/streams-add-two-waits.md) remain on a standby\*, and [the last node's](bugs/last-confirmed-key-is-withheld.md) if it restarts at once.
- `recover` waits for a dead node if etcd and two nodes died together\*. Surviving owners had begun directories, whose holders `CountUnaccounted` then counts. A tester suggests leaving out those that were never established.
- A killed `recover` leaves logs closed\*, and a busy node can be marked down\*. Fixes for both are in 4cb2dfd0. They came too late to be attacked, and were reverted.
- [A site with too few cores refuses no write](bugs/excess-writes-wait-in-their-clients.md). It was reproduced, and no fix was built.
- [A write of very many cold keys stops its log](bugs/write-of-many-cold-keys-stops-a-log.md). [Overload on one disk shuns nodes](bugs/overload-on-one-saturated-disk.md)\*. Neither was attempted.
- [Full disks](bugs/disks-too-full-for-any-merge.md), [a full standby](bugs/full-standby-cannot-free-itself.md) and [a standby's memory](bugs/large-values-pass-a-small-memory.md) are partly fixed.
- etcd exits if another program fills its disk\*: in 4 of 4 runs now, and in 1 of 3 before the reserve changed.
- [A restart of 4,096 logs](bugs/heirs-swamp-etcd-with-reads-of-its-past.md) had not caught up after 420 s on a busy machine\*. No large start has had a quiet one.

## Refusals that fixes caused

- Small nodes refuse values that 0.4.0 took. That can block an `LMOVE` queue\*.
- Two rival primaries both stop whenever either guessed its stamp. A dead filtered peer that may lead delays all keys.
- If the sites' clocks differed before both lost power, older keys with deadlines give errors until `settle-outage --outage`.
- Little of a trimmed export is replayed on a busy primary without `--one-tag`. Sound data of 0.4.0 can need `--untrimmed` or `--unfiltered`.
- A lost watch can fail another transaction of its host. A pause outlasts the primary's return to 0.4.0. A receiver's backup from before finalizing cannot go on after its rejoin\*.
- `status` does not say that a standby puts reads off while it catches up\*.

## Leads, from reading or seen once

- Revisions repeat after a restore of etcd, so any write that expects one can pass by chance. `Claim::CheckOwner` does not compare the node, so a former owner could then move its rival's pointer.
- `settle-outage --outage` needs no `--force` on dates that a peer had denied. A log's epoch still rose twice in two of three double kills.
- A receiver can stop a log by claiming lost entries. A founder goes on after 15 s of silence.
- If the move out of a rest fails after it has moved the pointer, the ends are not recorded again. A landing stream learns of a new level only at its next takeover.
- `accept-loss` exited with 0 while another log had unreadable data. `prune` after an accepted loss may keep the wrong chains. `accept-loss --empty` breaks a branch without a warning.
- `backup restore --at` refused two times that `backup list` offered. A follower never reads its credentials again.
- While two unfinalized rivals are stopped, the first primary's dry run asks for no `--force`. A standby's wait for lost entries ends if its log is briefly unwritable.
- Lost watches past 16,384 are dropped silently. A transaction of 400,000 commands with no key stalls a node for half a second.

## Fixes that no tester has attacked

The end of `recover`'s doubt, the holding back of leading logs, waits for redirected writes, scans' slot maps, readers with no token, a receiver's backup, and every repair of an attacker's find.
The checked record ran before this batch. It covered backups, wrong clocks, full disks and upgrades, but not lost unsynced data, S3, imports, replays or security.

## Tests

- The first fix for resting owners served stale reads. Only an attacker's script shows its repair: no test of the project does, and no Spin model has rests.
- Also without a test: a mixed site's dropping of branches, a denial that one of two peers makes, a denial at the edge of the tolerance, and giving up the reserve's file.
- Many new simulated and unit tests were not run without their fixes. Where a tester had a script, that failed before.
- [Some tests are weaker](test-changes.md) than their first versions. The last review asks for four changes that are not made.
- The simulator's crowd now checks watermarks, but for sites that it may have sent back. Seeds still miss four planted bugs. The expected failure for five `3x` nodes on real processes is not strict.

## Costs

Lag, CPU and failovers have not been timed beside 0.4.0. Each bug's file has its cost in availability. Level 3 has the new stored fields.
`WAIT` makes idle logs commit an entry. `WATCH`, and a write's `MOVED`, each wait for one more call.

## What we learned

A tester's script for removed members passed while the fix did nothing, because a compaction had taken those rows. The project's own test failed, and showed that.
A `rejoin` that gave the primary a new reign mended a refusal, and lost confirmed writes. A tester found that within minutes, and it was undone.
We guessed at the cause of a test that failed once in twenty runs, and guessed wrongly. Forty runs took three minutes, and their logs showed it.
Large starts had been put down to handshakes. etcd's own log of slow requests showed another cause in one run.
A fix that gives up a wait needs its attacker before it lands: one served stale reads, and another stopped writes.
