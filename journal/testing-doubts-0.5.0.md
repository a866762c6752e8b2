# Testing arrears, founding and `recover`

A model that wrote none of it read [the change](doubts.md), and provoked what it read. All runs were on real processes, once each unless a bug's file says otherwise.

## Found

- [`accept-loss --empty` passed its guard](bugs/empty-needs-no-force-beside-a-peer.md).
- [A node of 0.4.1 waited for ever for unknown arrears](bugs/unknown-arrears-close-a-standby-of-0.4.1.md).
- A former owner could still hand over [its twin's log](bugs/former-owner-moves-its-twins-pointer.md). We showed that only with the simulator's etcd, and saw no loss from it. A handoff now expects the claimant's key too.
- A standby was put back whole, opened behind a cut link, and fell below full width. Its source then told it of the entries that it lacked, and died. The standby answered nil for a confirmed key, and `promote` gave no warning, though the time that it reported was true. Silence is meant to allow that, but the guarantees did not say so. They do now. A warning would need the standby to store what its source is sure of apart from what is only possible. [It now does](bugs/standby-that-was-told-of-a-loss-is-promoted.md).

## Held

| Trial | Result |
| --- | --- |
| A standby restarts whole. Its primary is killed, is paused, or has no etcd. | Read after 3.4 s at most, and promoted. |
| The same, but the primary is emptied, has lost its nodes' disks, or is closed for lost data and ahead of the standby. | Read after 8.4 s at most, and promoted with `--force`. |
| A site stops cleanly, and its disks, its etcd or both go back to an earlier clean stop. Each case on a primary and on a standby. | Errors, and never nil. With only etcd put back, `recover --force` restored every key that we read. |
| Six nodes stop cleanly in turn under load, and m of them return with an earlier copy of their disk. | Both sites held all 3,713 writes of the primary's run, and all 3,196 of the standby's. |
| Three nodes of six and etcd are emptied while the rest are off. | No log is made, and `recover` refuses. Founded without the rest, `recover` names both clusters and refuses, with `--force` too. Following its advice gave the old key back. |
| An intact standby restarts with 13 of 14 nodes, after its source has restarted with a backlog. | It gives errors, as documented. It is read 0.7 s after `peer pause`, 0.6 s after `peer remove`, and 5.1 s after the primary dies. |

The last row is the price of the change. Clients are told that no node serves the log, and only `status` gives the reason.

A lander now ends its commits before it records its ends. That changes no rule. An end is still vouched for only if holders that ran throughout lack the next stripe, and nothing in etcd counts towards that. We had expected a clean stop to let a restored site skip its peers, and it does not.

**Read but not run** An operator's consent to build a log again also covers a lost tail that the next takeover finds, and needs no `--force`. The log was open with that tail a moment before, so its holders would have to lose it unseen.

## The changed tests

| Change | Verdict |
| --- | --- |
| `Story::RestoreBackup` lets a site with no peer lose its last heartbeats. | The test was wrong: etcd marks no heartbeat, so the guarantees allow that loss. But they allow it only if more than m disks go back, and the story did not count them. It does now. |
| The checker of trims ignored an owner of an earlier epoch. | It was wrong to take that owner's peers. But the change also skipped that owner's trims, and those of a cluster founded anew, whose epochs start again. Both are checked again. |
| `test_overhead.py` waits for the trim. | Sound. The bounds are the same, and the trim must still follow the first checkpoint. The old test needed a heartbeat within 3 s, which nothing promises. It no longer shows that the space is free when `checkpoint` returns. |
| `NothingIsFreedOnceNoMergeFits` settles first. | Sound. It expects a failure, and settling only makes the disks as full as it means them to be. |
| The new test of a late witness lost its case of 1.5 s each way, which failed. | The test was right. The case is back as an expected failure, and [the bug](bugs/slow-link-delays-a-late-witness.md) is listed as partly open. |
| Tests of `accept-loss` add `--force`, and tests of founding expect a wait or a refusal. | They follow the new rules, and check as much of the data as before. |
| `TornStripe` expects a stripe to be dropped only below six blocks, where the log lands its writes. | Sound. Six blocks decode a stream's stripe, so it may be kept. It must still survive four more losses if it is, and other logs keep the bound of ten. |
| `ScrubOfASite` writes until it has fifteen extents, and `KilledRecover` looks after every event. | Sound. Only their set-up changed, and the second now kills the command at the step that it names. |
