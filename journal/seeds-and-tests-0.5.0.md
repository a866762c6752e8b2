# New seeds, and a second reading of the tests that changed

A model that wrote none of Harbor did both, on 4aeb0df5.

## Seeds

**9,278 seeds from 9,000,001 ran, of the 20,000 that were planned, and none failed.** They had idle priority on a machine whose load was 60 to 200, and the time ran out.
Each had a process of its own, with the usual 120 s of CPU. The last 18 were stopped with the run, and then run to their ends.
Seeds from 1,000,000,000 on, whose machines run several nodes, were not drawn. **The build lacked the later fixes of waits (f3a4e49b) and of the heir's runs (f0861e7e).**

Seed 51026 passed in 25 s of CPU, with 7.9 million events. The median seed has 260,000, and the largest 15 million, so it is long but not the longest.
A seed's story changes with the build. So this does not explain the run that [outlasted the limit](open-in-0.5.0.md).

## Tests that changed

One scratch build had all the planted bugs, each behind a variable, and another variable shifted every `Scenario`'s seed. Where no count is given, a plant ran on the test's own seed only.

| Test | Verdict | Evidence |
| --- | --- | --- |
| `NewTerm.ASlowSinkCosts…` | **It was looser, and is mended.** A bug could earn the fourth commit for itself. Now some run of each move must ship no tail, and meet the old limit. | An heir that always resends five entries met every limit, and now fails on 4 of 4 seeds. An extra record fails on 10 of 10. Unplanted, 20 of 20 pass. |
| `Branches.OneThatIsWrittenUntil…` | **It is still looser, but less so.** At most 5 of the flood's 150 waits may now reach 500 ms. The old limit cannot return: 16 of 20 seeds miss it with an empty branch. No guarantee names a time. | Sound floods had 0 to 3 such waits in 40 runs, the longest of 691 ms. A branch that is never dropped gave 7 to 11, and fails on 6 of 6 seeds. Ten more seeds pass. |
| `BatchesAhead.LateAndLost…` | As strict. But on its own seeds **neither form caught a receipt that counts after its grant**, which loses writes. | The new form caught that on 6 of 10 shifts, and the old on 5. Both catch a batch that claims all. Batches went ahead just before the change in 24 of 24 cases, against 20. |
| `BatchesAhead.AReceiptThatComesAfter…` | New, for that bug. Of 120 random seeds, one caught it. | It fails on 10 of 10 seeds with the plant, and passes on 40 of 40 without. |
| The gap of 24 ms | The product changed, and the bound on messages did not. The test of the gap keeps its tolerance. | Read |
| `CoveredWrites.TheyStayThough…` | Stricter, since it asserts the state that it needs. | Ignoring the earlier account of a base fails on 10 of 10 seeds. Unplanted, 10 of 10 pass. |
| `ShippingByNode`, those that force rounds | Their bounds are unchanged, but cover only rounds. The default path has tests of its own. | Six plants each fail one or more: no bundles, no rounds, no compression, no pace, no wait for a round, and an ignored refusal. Unplanted, 10 of 10 seeds pass. |
| `TornLargeRecord` and `Replays.TearNoSlot…`, which changed with those | As strict. One breaks a tie in its set-up, and the other reads and writes in one transaction. | Read |
| The monitor of trims, for a log in line | Stricter than it was that morning, and **still a little looser than the guarantee.** Once a log has waited a minute, it is excused whenever its peer is empty. A node's question also counts for all its later logs in that line. | It catches a trim at the start of the wait, and one with no wait. The old monitor saw neither. The gap was found by reading. |
| The same monitor, for a removed peer | Sound: it forgets a peer only if a disk has the removal. | Trimming for a peer that has not answered fails 10 of 100 seeds, with the change and without. Neither form noticed, in 100 seeds, a trimmer that takes its peers from etcd's settings. |
| `own_grant.pml` at depth 2 | Stricter. The depth only widens one guard, so the new searches contain the old. | 178,647 and 220,531 states, against 91,630 and 106,602. The 12 weakenings of those two searches also fail at depth 2. |
| `ScansAfterAnUnheardMove` | As strict as the promise, which is "misses no key, or fails". The old test also demanded an answer, so they do not [demand the same](bugs/scan-overlooks-a-new-node.md). | All 40 scans on ten seeds ended in `CLUSTERDOWN`. Without both notes all four tests fail, and without either at least one does. |
| `Failover.AnHeirThatWasPutBack…` | Stricter: the refusal is demanded, with its reason. The case of a restarted witness went, and `Fence.WithoutAGrant…` has that refusal. | An heir that recalls every run fails three tests. |
| `test_overhead.py` | Its last ratio is as strict as before. Its first leaves out up to 384 MiB a node for the reserve, which real disks do hold. | Read |
| `UserRules.TwoSitesThatSettle…`, and the test of a rewrite after `verify` | Stricter: expected failures became demands. | Read |
| `test_upgrade.py` | Deadlines of sites and backups are still exact. Only the new exports, of a promoted site, may be 200 ms late. | Read |
| `make_release_archive.py` | The dropped assertion was idle, since `pipeline` raises errors. | Read |
| `test_witness.py` | Its witness listens on every address. `harbor up` still names one. | Read |
| `PlannedMove`, `Alone`, `PactRules`, `LoadKeeping`, and the models `alone`, `users` and `witness` | They share code or gain cases, and keep every demand. | Read |
| `HarborWaitCoversOther…` and `AWriteRunsBehindAWait…`, in f3a4e49b | As exact. They expect the entry that each wait now adds. | Read |
| `ANodeThatWasCutOffAndRanOn…`, in f0861e7e | Stricter: an expected failure became a demand. | Read |
| `test_a_rejoin_stores_no_erased_name…`, in 1dd3bdd6 | Its bound is the same, but **its story is not.** It demands that a rewrite fails during the cut, and lets one finish before. Nothing bounds what a rejoin stores if no rewrite has succeeded. | Read |

The two mends and the new test are ef2a5f57. Nobody else has read them.

**A plant that showed nothing.** `NewTerm.ASlowSinkCosts…` passes if waiting batches do not share the term's first commit. That once [cost 370 ms](heirs-and-the-sink.md), but now costs about 45.
