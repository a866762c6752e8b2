# What is open in 0.4.1

This is the state at the release. Models made every find and review. [Known issues](../docs/reference/known-issues.md) has the users' list. A star marks a bug that has no test which is expected to fail.
The last testers still found new bugs, so more remain.

## Losses and false confirmations

- An old primary that is cut off takes writes, and [a bare wait can overtake its write](bugs/wait-in-a-later-packet-misses-its-write.md).
- Before `upgrade finalize`, [an earlier promotion can win](bugs/a-sites-clocks-order-promotions.md), and a refilling standby needs no `--force`.
- [A clone confirms](bugs/a-clone-confirms-for-the-original.md) at the original's addresses, or at any before finalizing.
- [A cutover closes a replaced primary](bugs/cutover-closes-a-replaced-primary.md) that has only new replicas. A stricter rule refused ordinary ones.
- [A site that was put back](bugs/a-past-with-no-trace-in-reach-is-served.md) serves its past until a witness speaks. [Twin owners](bugs/former-owner-moves-its-twins-pointer.md) can then move one pointer.
- [Founders](bugs/founder-goes-on-beside-a-silent-node.md) pass over stopped nodes that have data, and over silent ones in a site of over 32\*.

## Wrong answers

- [Watches](bugs/library-sends-a-watched-transaction-elsewhere.md), [scans](bugs/second-scan-on-a-connection-misses-a-move.md), [readers with no token](bugs/import-follows-across-a-fork.md) and [a backup's lost run](bugs/backup-without-its-newest-manifest.md) are narrowed. Each page has what is left.
- A standby is read short [after a minute with no entry](bugs/source-forgets-a-watermark-when-its-log-moves.md), [after 5 s below full width](bugs/standby-is-read-short-while-its-nodes-start.md)\*, or [past a stream's doubt](bugs/standby-ignores-a-streams-doubt.md) there. The last has a fix left to try.
- `settle-outage` can expire keys early [by a date that had been denied](bugs/promoted-peer-forgets-that-the-dates-differed.md). That mechanism has had five patches, and each tester found another path. It should be replaced.
- Keys can expire early by 100 ms for an outage from before finalizing, and for 30 s after several small steps of the clocks.
- Keys are [late after promotions](bugs/promotions-make-keys-late.md), and [after slow clocks](bugs/clocks-behind-in-an-unwatched-outage.md). NTP's status is left to try for the second.
- A backup restores [a receiver's drill](bugs/rejoined-receiver-ends-its-backup.md), or [a fork that 0.4.0 gave up](bugs/backup-follows-the-fork-of-an-accepted-loss.md)\*.
- A crash forgets [damage](bugs/damage-is-forgotten-when-its-log-moves.md) whose note had not committed. [A rebuild can miss a change of domain](bugs/rebuild-misses-a-change-of-domain.md).
- Losses that 0.4.0 accepted, two corners of its filtered backups, an import's lost notes, idle times before finalizing, an old copy's unnamed filter, a lone etcd's old revisions\*, and mixed files of 0.1.0.

## Hangs, outages and memory

- [Four `3x` nodes wait for one after a power cut](bugs/four-nodes-wait-after-a-power-cut.md). The attempt was taken out. Uneven domains were not attempted.
- [Streams' waits](bugs/streams-add-two-waits.md) remain on a standby, and [the last node's](bugs/last-confirmed-key-is-withheld.md) if it restarts at once.
- [`recover` waits](bugs/roll-call-is-not-renewed-below-full-width.md) after restarts below full width.
- [An old peer stops a primary again](bugs/old-peer-stops-a-primary-for-an-accepted-loss.md) for a loss that it accepted, and [a hostile receiver can stop a log](bugs/a-receiver-stops-a-log.md).
- [A site with too few cores refuses no write](bugs/excess-writes-wait-in-their-clients.md). The attempt refused ordinary loads too.
- [A write of very many cold keys stops its log](bugs/write-of-many-cold-keys-stops-a-log.md), for 8 s in place of 44.
- [Full disks](bugs/disks-too-full-for-any-merge.md), [a full standby](bugs/full-standby-cannot-free-itself.md) and [a standby's memory](bugs/large-values-pass-a-small-memory.md) are partly fixed. [Many long reads](bugs/long-reads-pass-a-small-memory.md) pass a small memory.
- [etcd exits](bugs/etcd-exits-on-a-full-disk.md) once it has used the room that is set aside\*. A node that is held up for 6 s is marked down\*.
- In the simulator, a standby's logs do not open if every message takes 400 ms more\*. Only this page lists that.

## Refusals

- Small nodes refuse new values that 0.4.0 took. A primary's first start waits while a listed machine drops packets.
- Two rival primaries both stop whenever either guessed its stamp. A dead filtered peer that may lead delays all keys.
- If the sites' clocks differed before both lost power, older keys with deadlines give errors until `settle-outage --outage`.
- Little of a trimmed export is replayed on a busy primary without `--one-tag`. Sound data of 0.4.0 can need `--untrimmed` or `--unfiltered`.
- A lost watch can fail another transaction of its host. A pause outlasts the primary's return to 0.4.0.
- [A second reseed can be refused too late](bugs/second-reseed-is-refused-too-late.md), and [a backup lists times that it refuses](bugs/backup-lists-times-that-it-refuses.md).

## Leads, from reading or seen once

- An owner's proof now trusts etcd's failure domains. Relabelled racks and a restore of etcd together might fool it.
- After a healed cut with 700 ms each way, a primary served a short log for 30 s before its witness stopped it.
- A second reseed spares a finished log even if it is damaged. `scrub` had not ended after 30 s with five of seven nodes emptied.
- A stopping node drains no branch's port. A scan can outrun a standby's report of its slot map. Glide's scan failed for 17 s after a switchover.
- Sixteen clients that sent `LPOS` with a million arguments took a node of 128 MiB to 177 MiB. Before 0a360d3d it reached 68.
- A silent peer's denial of the date did not outlast an upgrade from 0.4.0. With 1.1 s of delay each way, `peer add` had not ended after 180 s.
- A promoted standby that was mostly emptied beside paused nodes with data was founded anew. `recover` then said that all logs were served, while reads said "being seeded".
- `import --cutover` into `rs(10,4)` often took over 30 s on a crowded machine. Three later runs took half a second.

## Fixes that no tester has attacked

The two last repairs of restores to a time, and the last change to `settle-outage`. The twin claims and the exemption of scripts were only read. The testers of the last fixes had 28 minutes, and did not reach a deputy with a stale file.
No tester could install a current redis-py or go-redis. None had io_uring's faults, real devices for `--disks`, or systemd.

## Tests

- [Some tests are weaker](test-changes.md) than their first versions. A seed's limit now counts CPU time, and the simulated operator follows two more pieces of advice. Both changes came after seeds had failed.
- [Three of 20,000 seeds failed](test-runs.md#the-last-20000-seeds-of-041). The four planted bugs that seeds had missed are caught by a story that was written for them.
- The latest fixes of `recover` and of streams' doubts have directed tests, but no faults in random seeds. `recover`'s roll call has no Spin model. No test has a branch's watches.
- Many simulated and unit tests of the earlier fixes were not run without their fixes, nor were those of a second reseed and a chain's denial. Where a tester had a script, that failed before.
- Two of the first testers' scripts need Redis 8.12, and were not rerun. Six more need a mended set-up: four a `--force`, one smaller values and one a longer delay. One of a seed's failed flush gets through no set-up.

## Costs

A primary uses [up to 40% more CPU](results-0.4.1.md), which is not traced. Lag, confirming and failovers are about as before. Each bug's file has its cost in availability. Level 3 has the new stored fields.
`WAIT` makes idle logs commit an entry. `WATCH`, and a write's `MOVED`, each wait for one more call. A request of 300,000 cached fields takes four times as long.

## What we learned

A tester's script for removed members passed while the fix did nothing, because a compaction had taken those rows. The project's own test failed, and showed that.
A `rejoin` that gave the primary a new reign mended a refusal, and lost confirmed writes. A tester found that within minutes, and it was undone.
We guessed at the cause of a test that failed once in twenty runs, and guessed wrongly. Forty runs took three minutes, and their logs showed it.
Large starts had been put down to handshakes. etcd's own log of slow requests showed another cause in one run.
A fix that gives up a wait needs its attacker before it lands: one served stale reads, and another stopped writes.
Fixers that landed each small step within half an hour left time for two rounds of attackers. Those found four bugs that the fixes had caused. The project's own tests and seeds found more.
