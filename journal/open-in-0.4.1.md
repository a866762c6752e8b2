# What is open in 0.4.1

This is the state after the first batch of fixes. Models made every find and review. [Known issues](../docs/reference/known-issues.md) has the users' list.

## Open losses and false confirmations

- [Promotions can be misordered around an upgrade](bugs/promotions-are-misordered-around-an-upgrade.md). A fix caused that, and 0.4.0 passes. Mend it, or undo that fix, before the release.
- A standby that boots with fast clocks outranks a later promotion.
- [A peer that was removed on 0.4.0](bugs/peer-removed-before-the-upgrade-needs-no-force.md) needs no `--force`. Nor does any peer before `upgrade finalize`.
- [A replaced primary confirms through another peer](bugs/replaced-primary-confirms-through-another-peer.md), in two ways.
- [A trusted peer can answer for another](bugs/a-peer-can-answer-for-another.md).
- The cases in [no-fix-exists](no-fix-exists.md) have had no new attempt. Nor have the bugs of time, of full disks, of memory for large values, or of small `3x` sites.

## Refusals that fixes caused

- A promoted receiver cannot rejoin, and [makes the good standby need `--force`](bugs/promoted-receiver-blocks-the-good-standby.md).
- An `SSCAN` that changes node twice gets an error.
- Before `upgrade finalize`, a dead filtered peer delays all keys of a log that has moved.

## Open, with no test that is expected to fail

- Seven overlapping `recover` commands, and a loss that was accepted before `upgrade finalize`.
- The second case of misordered promotions, after a switchover on 0.4.0.
- A crashed owner forgets the last watermark, and a restarted last node withholds the last key.
- A backup's newest round that is lost without a trace, `replay` of 0.4.0's rows, and what is left of an import's risks.
- Mixed files of 0.1.0, restarts of 1,000 nodes, a promoted site with too few cores, and reads behind a waiting stream.

## Leads, from reading or seen once

- A filter in the cluster's file does not make its peer a receiver. A receiver can stop a log by claiming lost entries.
- A takeover just after a plain `rejoin` can let the dropped fork back in. A founder goes on after 15 s of silence.
- With the furthest chain damaged and only a stopped standby left, backups and the default restore fail. A restore to a time within a site's restart is refused.
- `nodes add` can still choose a branch's ports, though the node then refuses to join. `XGROUP SETID` wakes no reader.
- A branch was dropped under a load that did not stall 0.4.0.

## Fixes that no tester has attacked

The first fixes of each group were attacked, and that showed 57 more bugs, about half of them caused by the fixes. The repairs that followed were mostly not attacked. They are those of imports, backups, commands and the dropping of branches.
Nor were the changes to `replay`, the notice of a standby's loss, stored watermarks, or the polls of silent nodes. The checked record ran on 0.4.0.

## Tests

- A few tests of promotions were never seen to fail, and two fixes have none: history's floor beside a branch, and a receiver that leads by way of another cluster.
- No test of the project upgrades node by node from level 2. Testers did so with the real 0.4.0.
- [Four new tests are weaker](test-changes.md#after-that-review) than their first versions.

## Costs

Lag, CPU and failovers have not been timed beside 0.4.0. Each bug's file has its cost in availability. Level 3 has the new stored fields.

## What we learned

A tester's script for removed members passed while the fix did nothing, because a compaction had taken those rows. The project's own test failed, and showed that.
A `rejoin` that gave the primary a new reign mended a refusal, and lost confirmed writes. A tester found that within minutes, and it was undone.
