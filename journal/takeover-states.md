# Takeover's states, and its table of decisions

## The problem

A review of 0.3.0 counted 40 bugs in takeover's 2,508 lines, three times the average. Its steps talked by changing `LogContext`, which had 23 public fields and was named in 55 files.
Five files set `has_lost`. Seven set `problem`, a sentence for operators, and the sink and the host steered by whether that sentence was empty.
So whoever cleared it also cleared another part's trouble: a writer that found a spare extent wiped out the notice of a loss, until the next look a second later.

What to do about missing data was decided in three places, each with its own loop that polled for the operator's consent.
A read-only log had a writer with no extent. Quorums, trailers and the streams' shorter code were counted separately by the writer and by recovery.

## The options

| Option | Outcome |
| --- | --- |
| Five states, as the review proposed: searching, stale, lost, read-only and writable | Too few. A stop must record the ends of a takeover that has moved the pointer but committed nothing, and `status` must show why the last claim failed. Those were two more flags, and are now *establishing* and *failed*. |
| Make *lost* a state of its own in every case | Only until the log opens. An open log that loses a sealed extent still serves what it can, and still commits, so there the loss is a part of the open state. |
| Keep consent in etcd, as the review proposed | Rejected. It would be a stored record that has to lapse when the loss changes, and that a restored etcd could bring back. In memory it lapses when any other node claims the log. The price is that an operator repeats the command after a crash. |
| One decision from all the evidence | Rejected. A pointer in doubt must not be followed at all without consent, so evidence comes in stages. Each stage yields a *finding*, and one table maps a finding and the consent to a decision. |
| Hide `LogContext`'s claim, cluster and options behind functions too | Rejected. Each is constant or keeps its own invariants. Only the fields that several files assigned have gone. |

The table has seven findings and three consents. Its tests state what it is for: nothing is dropped without consent, consent to lose the tail never empties a log, and an operator is only ever asked for more than was given.
Consent now wakes the takeover, which used to look every 0.2 or 2 s. `CommitRule` has the writer's counts beside the heir's, and a test checks for six codes, with every number of extra holders, that what the one commits the other never rules out.

The review expected 300 lines less. There are more: the states and their checked transitions are new, and so are the tests.

## What went wrong

Making the writer null for a read-only log left one use that assumed it, in a handoff. All 255 directed simulations of durability and restores passed; 7 of 300 random seeds crashed.
A type that held the writer inside the writable state would have made that a compile error, but the states lie two layers below the writer.

## Beside two other state machines

I read `raft.go` of etcd-io/raft at 00db8d3, and excerpts of TigerBeetle's replica status and its table of recovery cases. [Roles](roles.md#beside-two-other-state-machines) has the wider comparison.

| | etcd raft | TigerBeetle | Harbor |
| --- | --- | --- | --- |
| A transition | A `become` function for each target, which panics on a wrong source | Not read for this entry | A function for each target, which checks its source |
| A member that may have forgotten what it promised | None of its four states stands for that | `recovering_head`: it takes no part until another replica tells it the view | *Lost* or *stale*. No other copy of the log has the answer, so it waits for disks or an operator. |
| Recovery as a table | No | One row for each pattern of observations about a slot, with one decision for a cluster and one for a lone replica | One row for each finding, with a decision for each consent. The rule for a single stripe is still code, with its table in a comment. |
