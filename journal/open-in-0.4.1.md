# What is open in 0.4.1

This is the state after the second batch of fixes. Models made every find and review. [Known issues](../docs/reference/known-issues.md) has the users' list.

## Open losses and false confirmations

- [With wrong clocks at a boot, an earlier promotion can still win](bugs/a-sites-clocks-order-promotions.md): through a deposed site, after a switchover, or against a site that is not finalized.
- [A deposed primary needs no `--force`](bugs/peer-removed-before-the-upgrade-needs-no-force.md). A tester suggests checking for a later reign before its own word.
- [A clone of a large standby](bugs/a-clone-confirms-for-the-original.md) still confirms. The fix works only for small sites.
- [A replaced primary confirms through another peer](bugs/replaced-primary-confirms-through-another-peer.md), in two ways.
- [A cutover closes a replaced primary](bugs/cutover-closes-a-replaced-primary.md) that kept a replica.
- [A plain `WAIT` counts a standby](bugs/watermark-outlives-its-peers-loss.md) for 0.1 s after that has found a loss.

## Open wrong answers

- [A second `WATCH` hides a lost one](bugs/library-sends-a-watched-transaction-elsewhere.md). Real ioredis ran 96 transactions unchecked in 90 s of faults.
- [A standby that is catching up on lost entries is read too early](bugs/source-forgets-a-watermark-when-its-log-moves.md).
- Keys can still expire early: by [`settle-outage --outage` beside a peer that knows better](proofs-0.4.1.md), by 100 ms for an outage from before `upgrade finalize`, and for 30 s after several small steps of the clocks.
- Keys are [late after promotions](bugs/promotions-make-keys-late.md), and [after slow clocks](bugs/clocks-behind-in-an-unwatched-outage.md) until a peer answers. The guarantee's words are weaker for the second.
- A note of [damage](bugs/damage-is-forgotten-when-its-log-moves.md) can be a second late, so a crash can still forget it.
- [Scans](bugs/second-scan-on-a-connection-misses-a-move.md) still miss some moves. In one run four scans missed keys, which is not traced.
- [A review of the arguments that no fix exists](proofs-0.4.1.md) found most of them wrong or too wide. Each of those has a fix left to try.

## Bugs and refusals that fixes caused

- A pipelined `TIME` is before its script's in 100 of 100 tries. On 0.4.0 it was in 3.
- A restore that is killed leaves a large key that gives errors, and outlives its deadline.
- A key that merely expired blocks its slot in the `replay` of a trimmed export. Every export of 0.4.0 counts as trimmed.
- A sound backup of 0.4.0 can need one `backup run` or `--unfiltered`.
- A lost watch can fail another transaction of its host. A `SCAN` fails after a move while an owner is silent.
- Two rival primaries can both stop. A receiver with peers can rejoin only once. A pause outlasts the primary's return to 0.4.0.
- A primary's takeover gives a standby that is just opening up to 8 s, where the guarantee said one.
- Writes can get `OOM` for ten minutes if a node dies beside a disk that history has filled. Branches are dropped before the mirror would stall.
- After `peer pause`, `promote --dry-run` failed on a standby below full width. That has not been run again.
- A reseed's old copy stays if a switchover follows at once.
- With a lone etcd member and 200 logs, `recover` took 16.0 s against 11.5 s on 0.4.0, in one run on a loaded machine. With 300 it had not ended after 70 s.
- Before `upgrade finalize`, a dead filtered peer delays all keys of a log that has moved.

## Not attempted

Disks too full for any merge; a full standby that trims what a consistent promotion needs; small `3x` sites after a power cut; reads behind a waiting stream; the two waits of `recover`; very slow syncs; a log that moves twice; restarts of 1,000 nodes; and a promoted site with too few cores.
Attempts failed for the memory of large values, and for the last node of a `3x` standby. Mixed files of 0.1.0 have only reasoning.

## Open, with no test that is expected to fail

- Misordered promotions after a switchover, or beside a site that is not finalized. The clone of a large standby.
- A lost watch that dies with its node, a first scan after a restart, and the pipelined `TIME`.
- The three ways to expire early, idle times before `upgrade finalize`, and outages across an upgrade from 0.3.0.
- Losses that 0.4.0 accepted, two corners of its filtered backups, an import's lost notes, and most of the refusals above.
- A plain `WAIT` that gives 0 for 10 s below full width, and a `peer add` that is wrongly refused after a switchover.
- Restarts of 1,000 nodes, a promoted site with too few cores, and reads behind a waiting stream.

## Leads, from reading or seen once

- Revisions repeat after a restore of etcd, so any write that expects one can pass by chance. Only a node's own record is now guarded.
- A filter in the cluster's file does not make its peer a receiver. A receiver can stop a log by claiming lost entries. A founder goes on after 15 s of silence.
- `nodes add` can still choose a branch's ports, though the node then refuses to join.
- In one checked record a key's deadline was missing, probably through a consistent promotion.

## Fixes that no tester has attacked

Each group's first fixes were attacked. The repairs that followed were not: those of time, imports, backups, watches, scans and promotions. The binding of peers to their authorities was only read.
The checked record ran before this batch. No node of 0.4.0 has read the even term ids that now name a loss at level 2.

## Tests

- Many new simulated tests of time, backups and restores were not run without their fixes. Where a tester had a script, that failed before.
- The reseed's old copy, and the trimmer's new condition, are in no Spin model.
- No test of the project upgrades node by node from level 2. Testers did so with the real 0.4.0.
- [Some tests are weaker](test-changes.md) than their first versions.
- By reading, `test_ioredis_overdraws_no_account_whose_watch_it_has_left_behind[kill]` can fail rarely, since the watch's copy is not awaited. That would be a real overdraft.
- The simulator's stories now excuse watermarks only for the site that goes back. Its crowd of operators still excuses all. Seeds still miss four planted bugs.

## Costs

Lag, CPU and failovers have not been timed beside 0.4.0. Each bug's file has its cost in availability. Level 3 has the new stored fields.

## What we learned

A tester's script for removed members passed while the fix did nothing, because a compaction had taken those rows. The project's own test failed, and showed that.
A `rejoin` that gave the primary a new reign mended a refusal, and lost confirmed writes. A tester found that within minutes, and it was undone.
We guessed at the cause of a test that failed once in twenty runs, and guessed wrongly. Forty runs took three minutes, and their logs showed it.
