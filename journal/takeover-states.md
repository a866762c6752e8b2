# Takeover's states, and its table of decisions

## The problem

A model's review of 0.3.0 counted 40 bugs in takeover's 2,508 lines, three times the average. Its steps talked by changing `LogContext`, which had 23 public fields and was named in 55 files.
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

A model read the transitions and the reads of a new leader in `raft.go` and `log.go` of etcd-io/raft at b34225c. In TigerBeetle at aea893f02, it read `Status`, the opening assertions of three transitions and `quorum_headers` in `src/vsr/replica.zig`, and `recovery_cases` in `src/vsr/journal.zig`.
Harbor's side is `standing.cc`, `decision.cc` and `extent_judge.h`. [Roles](roles.md#beside-two-other-state-machines) compares the other state machine.

| | etcd raft | TigerBeetle | Harbor |
| --- | --- | --- | --- |
| States | Four, in an enum | Four, in an enum | Seven, in a variant, each with its own data |
| A transition | A `become` function for each target. Three panic on a wrong source. | Five `transition_to` functions. Those that were read assert their source, and much else, such as which timers run. | A function for each target. All but `BecomeFailed` check their source, and little else. |
| Who may lead | Only a node whose log is as new as its voters' (`isUpToDate`) | The replica whose turn the view's number gives | Any node, since the log is not on its disk. etcd picks one. |
| Where the log ends | At the new leader's last entry, so there is no search | The pure `quorum_headers` counts copies and *nacks*, which are replicas that never took an operation. | The pure `ExtentJudge` counts blocks, and holders that never took a stripe. |
| Too little evidence so far | The election is repeated. | `awaiting_quorum` or `awaiting_repair` | *Searching*, which names the nodes that it waits for |
| All have answered, and data is missing | It has no state for that. `commitTo` panics if told of a commit beyond its log. | `complete_invalid`: it logs that the view change is deadlocked. | *Lost*, which disks that return or an operator's consent can end |
| Stored state may be too old | It trusts its storage. | `recovering_head`: the replica takes no part until another tells it the view. | *Stale*. No other copy of the log has the answer, so it waits for disks or an operator. |
| Before serving | It appends an empty entry, and holds reads until an entry of its term has committed. | It goes from `view_change` to `normal`. | *Establishing*: it writes the last stripe and a directory under its own epoch. |
| Recovery as a table | No | Sixteen rows of observations about a slot, each with one decision for a cluster and one for a lone replica | Seven findings, each with a decision for each consent. The rule for a single stripe is still code, with its table in a comment. |

Takeover is much closer to TigerBeetle's view change than to raft's election, because both expect disks to lose what they had synced. Both drop an entry only when enough members can show that they never had it, and otherwise wait.
Harbor has two things that neither of these state machines has: a read-only state for when too few nodes are up to commit, and a way out of a loss by consent.

TigerBeetle does two things better. Its table of slots is the code, and some cells are assertions, while Harbor's table for a stripe can drift from the code below it. And its transitions assert what surrounds them, where `Standing` knows nothing of the writer; that gap is what the seven seeds above found.
