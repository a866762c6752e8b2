# Tests that were changed after they failed

When a fault test fails, the system is fixed. A test that was itself wrong is replaced by one as strict. A model that wrote
none of the code or tests checked each such change, from the history up to 82eb110. No person has reviewed this. Changes made
before a test's first commit could be judged only by what they left.

## Strictness was lost, and is restored

| Change | Verdict | Now |
| --- | --- | --- |
| No large values under a rate limit (566292e) | The old test could not pass: at up to 250 KiB/s of load on a 64 KiB/s limit, a switchover must refuse. But the change dropped the pair from every episode. | The pair is drawn again. The load stops only before the last run of `switchover` or `verify`. 3,000 seeds with the pair forced pass; without the stop before `verify`, 7 of 1,000 failed. One directed test is new. |
| Rot in a journal forces a power cut in the same episode (9ec5f22) | The old test was right: after a clean scrub, a copy could still depend on a damaged group. | A scrub syncs each journaled copy that it reads. Half the time the cut is left out again. |
| Lost-etcd episodes have no rot, no rollback and no earlier loss (2f960c3) | Right while nodes are silent, and the runbook says so. Too wide otherwise. | A second episode has all three, and recovers once the surviving nodes answer. 4,000 seeds of it pass. |
| `ClientsThatDoNotRead...` lets all clients read before it checks one (3441ffd) | The old test could not pass, since only a connection's timeout frees the buffer, and that test has no connections. Its claim was then tested nowhere. | `test_a_large_pipeline_finishes_while_others_never_read`, on a real node. |
| `stall_timeout` from 5 s to 8 s in `test_client_limits.py` (e10787a) | Not needed. | 5 s. |
| Progress limit from 120 s to 6 minutes (9ec5f22) | The system was slow. | Restored in 364c757. |

## The test was wrong

| Change | Why it stands |
| --- | --- |
| The margin in `Outage.FullPrimary...` (1ed821e) | A directory move frees more than one byte, and writes should then resume. The new margin makes recovery harder and refusal easier, so `OneByteInsideTheReserveIsFull` now pins the edge. |
| The audit's expiry check uses the log's time on a standby | That is the design, and the guarantees say so. The audit cannot tell that a standby keeps a key past its deadline, so `test_expiry.py` now does. |
| Full disks are judged by what can be stored again (bf20e31) | Put back, the demand for a fixed drop in disk use failed: rewriting stops once there is room. Room is the promise. |
| A scrub only after rot | Stricter. |
| "Unreadable" while nodes are marked down; fresh extents as orphans | Both must still clear within the progress limit, and a real orphan is there before and after. |
| A slow disk's time charged all at once | The fault outlived its healing. |
| A small read asks one holder, where it was one request (040b219) | That is what the test's name claims. |
| The overhead test skips journals, and brackets its numbers (6e50dd1, bf67067) | Journals have a fixed size and still count in the total. |
| Chaos users give up sooner (4f504bc) | Their patience is no assertion. The same commit lengthened pauses and added requests to former owners. |

A mutex test was deleted while it failed (7592591). The mutex was fixed, and the test is back.

## From 9ef6984 to 403dbe3

A model read every change to an existing test, rig, harness or simulator file. None lost strictness. It made the last change below
itself, so that verdict is not independent.

| Change | Why it stands |
| --- | --- |
| A read of ranges gives one string, not three (88d176e) | The reply's format changed. The ranges and bytes are the same. |
| `CLUSTER SLOTS` has no fourth field (53b0c52) | Old go-redis rejects it. The reply is still compared whole. |
| A fork is told by its kind, not its words (90e7c1e) | Stricter: the simulated test checks both, and a new test checks that words do not decide. |
| `AVeryLargeCommitGoesInABatchOfItsOwn` writes until it has a large commit (543d03b) | It relied on its seed to draw one. Its first 150 writes and its assertions are unchanged. |
| A new golden snapshot; repair's rig on packed extents (47e5265) | The format changed, with its page. The assertions, seeds and limits are the same. |
| Tables have a folder of their own (47e5265) | `test_repair.py` now looks there, and chaos and the overhead test already did. The simulator's 5 s of rest is a new setting. |
| Shared helpers for waiting and for clients (983e082, 54ce5e6) | Moved, with the same checks. |
| `test_etcd_takes_the_transaction_that_recovers_the_largest_cluster` is gone (da2b35f) | It was wrong: it demanded a request after which etcd [cannot start](library-assumptions.md). `EtcdContents.OfTheLargestClusterAreRecoveredAndSurviveARestart` stores more, through `recover`'s own code, and restarts. The quota check moved to `test_etcd_members.py`. |

## Shipping on ticks

New timing changed what the seeds draw, and two tests failed. The model that made that change judged these too.

| Change | Why it stands |
| --- | --- |
| The monitor no longer blames a trim on a peer whose removal was stored first | It polled every 250 ms, and held a trim against the peers of the poll before. It now also checks each trim as its stripe is stored, against the peers of that moment; that check passed in the failing run. |
| `APeerRemovedMidBatchManyTimes...` retains its log | It demands that the peer catches up, which holds only if no trim falls between a removal and the next addition. Rounds, limits and assertions are the same. |
| `EntriesOfManySeconds...` writes until its backlog is large | Its own precondition failed. It stays, with the assertions. |

## From 403dbe3 to 33af8ab

A model that wrote none of these changes read each one, and judged again some earlier ones: first the etcd test and the
three above, which only their authors had judged. None lost strictness for what its test claims.

| Change | Verdict |
| --- | --- |
| The etcd test that was replaced (da2b35f) | Stricter. It has the same 16,384 logs and 1,000 nodes with larger pointers, and adds a restart and a read. The quota assertion is unchanged. `recover` is no longer one transaction, and `AreNotReplacedIfAPointerMovesMeanwhile` covers the gap that this opens. |
| The monitor's check of trims (0903768) | Stricter, except for the time after a removal is stored, when a trim is right. The planted `trim-above-watermark` now fails at seed 2, on the new check. |
| `APeerRemovedMidBatchManyTimes...` retains its log (0903768) | As strict about the shipping window, which is its subject. It no longer has trims beside its removals; only the random episodes do. |
| `EntriesOfManySeconds...` builds its backlog (0903768) | As strict. |
| `Squeeze.TakesTheCacheFirst...`: write buffers under 0.6, not 0.5; clients under 0.2, not 0.5 (6bf98e4) | It follows a new policy: clients shrink before write buffers, which keep at least half. The settled total is pinned as before. |
| The same test with a lighter load, and write buffers under 0.8 (5eb54b1) | The margin is the same, 0.05. The earlier figures still pass, so it hid no failure. |
| `harbor bench --check` reads promised keys in sorted order (7029cda) | The same keys and verdicts. Keys that may be absent are still read newest first, which the check for gaps needs. |
| `Intake` tests (d097988, 8f667c7) | Constants were renamed with their values unchanged, and cases were added. |
| The moved-sink test intercepts through its scenario (33af8ab) | Stricter: the monitor hears the messages again. |
| `AVeryLargeCommit...`, the slot map, the fork's kind, `wait_mirrored` (543d03b, 53b0c52, 90e7c1e, 54ce5e6) | The verdicts above stand. |
| The audit's `watermark` | Stricter. It had passed a DR cluster that lost all its logs and answered only errors; it now demands a read-back. |

## From 11d961d on

A model that wrote none of these changes read each one. It judged the two stall tests by planting bugs under the old and the new
version. One had lost strictness.

| Change | Verdict |
| --- | --- |
| `Outage.SecondStallMovesBack...` accepts an early move (bcde0a1) | **Weaker, and restored.** The old test was wrong to demand 300 ms of a write that may now move after 30. But an early move blames nobody, so only one of its two orders still made two suspects, and that order is the ring's own. With placement's preference for the oldest suspect removed, the old test failed at 1,606 ms and the new one passed. It now also runs both orders with the node's early moves spent, under the old limits, and fails on that bug again. |
| `Outage.StalledHolderIsWaitedForOnlyOnce`, the same (bcde0a1) | As strict. The holder that the spare shares keeps both limits, and the other's upper limit fell from 550 to 100 ms. With the short wait for suspects removed, it fails at 613 ms. |
| `Intake.ARebuildIsSpread...` keeps the disks busy, where it set a lag (42bfae3) | As strict. Both hold the pacer at its usual rate, by the rule of their time. The limits are the same. |
| `Intake.AWorkerAwaitsFewBytesAtATime` (42bfae3) | The same bound under a new name. It now holds for an idle worker only while pieces are late; a new test holds a busy one to it however prompt they are. |
| The golden bytes of a member (5257e40) | The format gained a field, with its page. |
| Random episodes draw `slow_disk` (5257e40) | Stricter. The seeds that draw it now get other faults. |
| `Evict` moved into repair's rig; `ChangeHashes` and `OutlastsAStall` are shared; `wait_for` moved | The same calls, draws and assertions. |

Neither version of the stall tests notices if the short wait for a suspect is used even when no other node could replace it.

## From 471aa12 on

A model that wrote no server code read each change to an existing test. None lost strictness. It made the changes from 63156c8
down itself, so those verdicts are not independent. Another model [judged them again](#a-second-judgement).

| Change | Verdict |
| --- | --- |
| `test_an_emptied_member_that_starts_first...` also stops waiting when a member says "has no quorum" (e879f16) | The test failed once and was right: [the server was fixed](library-assumptions.md#what-did-not-hold), and that is its new answer. The assertions are the same. But the words could come from the member's first life, and end the wait too soon; see below. |
| `ThreadsShareTheCompaction...` fails a read after each change (24e8f22) | Stricter. |
| `RebuildWithTransit` takes the log's size (7ed0605) | Its callers keep the old size. |
| `test_drain_empties_a_node...` evicts two nodes at its end (3d9fb2d) | Added after the old assertions. |
| `AddTables` is split from `AddLog` in repair's rig (2c3558b); `Site.start` takes options (e879f16) | The same calls and draws. |
| The etcd tests read only what a member said since its last start (63156c8) | Stricter. |
| The audit checks what `promote --consistent` exports (2e1ba22) | Stricter. It had excused every dropped write. |
| The audit's positions after a consistent promotion (ca5c955) | The checker was wrong. It reported over 5,000 violations of `watermark` and `prefix`, in which a read was owed a write that was sent up to half a minute later, and took a position that the promotion had freed. The same record was judged again, and passes. The exception holds only with `--consistent`, and a later read that lacks such a write still fails. |
| The `busy-log` round writes 20,000 values of 2 KiB a second, not 120,000 payments (42f794a) | The round was wrong: it waits for a shared compaction, and payments never brought one, since [RocksDB runs two threads as one](library-assumptions.md#what-did-not-hold). One try gave up after 10 minutes. Two more were stopped while they waited, at 60,000 and 220,000 offered, and one for want of cores. None had reached its first fault. The faults and checks are the same. |
| `disaster` and `consistent` stall some logs for 15 s, not 8 | The rounds were wrong. `never-waits` needs 5 s of samples under a second apart, and the busy recorder got 2.9 to 4.9 s. So `consistent` failed with that promise unobserved, on 2d61f3a and on d796342. Those records have no violation, and about 30 writes answered in each stalled log, about as fast as before the stall. It was then run once with the longer stall; `disaster` had passed with the shorter. |
| Every fourth seed has slow compactions, and all check the holders of finished tables (42f794a) | Stricter. 100,000 seeds had passed on 2d61f3a, which lost an extent at full size: the simulator's tables took milliseconds to write. With the fix removed, seed 12 now fails. |

### A second judgement

A model that wrote none of these changes judged the last six rows. It read the diffs and checked the saved records again, but ran no
round and no seed. None was loosened to hide a failure of the system.

| Change | Verdict |
| --- | --- |
| The etcd tests' `said` (63156c8) | Stricter. Words from an earlier life no longer end a wait. |
| The export of `promote --consistent` (2e1ba22) | Stricter. The check of one moment stays. A dropped write that DR had held must now be in the export, once, and no kept write may be. |
| Positions after a consistent promotion (ca5c955) | The checker was wrong. On four records the old rule gives 27,509 violations. In 27,499 the write was sent after the read had ended. In the other 10 it overlapped the read, and lay one position above the read's. The new rule gives none. Planted after the promotion, a stale read, a lost kept write and a dropped write that comes back all still fail. It exempts a little more than it must: with `--consistent`, the old primary's watermarks never stand for DR's writes, even after `rejoin`. `linearizable` and `durable` still demand those that were acknowledged. |
| 2 KiB values in `busy-log` (b5e00f5, 42f794a) | The round was wrong. Three threads need 24 MiB of rows a second, and 120,000 payments are about 16. The four saved earlier tries have no fault in them, so no failure was hidden. The new form had all eight faults, under the same trigger and checks, and passed. The row above omits that overwrites fell from 50% to 10% of the writes. No round now has faults within a shared compaction of small rows, and why 220,000 offered payments brought none is not shown. |
| The stall of 15 s (e316a82) | The rounds were wrong, and the fault is now longer. The checker and its 5 s are unchanged. The two failed records have `never-waits` unobserved and no violation. Each stalled log had 2.9 to 4.9 s of samples and 29 to 33 writes done, and no counted sample took over 0.3 s. With 15 s, each has 7.0 to 8.2 s and 62 to 70 writes. `disaster` then ran once with it, on d63ed86, and **failed with `never-waits` unobserved** and no violation. The recorder sampled each log only about once a second; the primary answered all 527 recorded writes of the stall within 0.31 s. It was not rerun. The sampling, not the stall, needs mending. |
| Slow compactions in every fourth seed (42f794a) | Stricter. It adds a check and one delay of 5 s for each engine, and removes no check or draw. That seed 12 fails without the fix was not tried again. |

## From c284983 on

A model that wrote none of these changes judged them. One test demands less than it did.

| Change | Verdict |
| --- | --- |
| `test_recover_after_losing_etcd_and_four_nodes` evicts the nodes that `recover` names (c284983, c05acb6) | **Weaker in one demand, and it stands**; see below. |
| `TheReserveIsNotForRepair...` leaves 50 KiB, not 100 (11d3eea) | As strict. The part for commits alone was halved, to 64 KiB there, and the figure with it. With that part removed, the test fails. With compaction let into the deletes' part, the new `DiskSpace` test fails. The cost is the system's: a takeover has half the room that it had. |
| `EtcdRecords.GoldenBytes` (11d3eea) | As strict. The array has one more field, at its end, as the format's rules allow; the other bytes are the same. The last three fields are all false, so their order is not pinned. |
| Repair's tests on layout 3 (cb0d100) | As strict. Times and their margins shrank with the reads, and the pacer's test has half as many tables again, to read as much. The flipped-bit test keeps layout 2, and a new one flips each part that layout 3 reads. |
| `ASmallReadAroundOneLoss...` allows 19 parts on layout 3 (cb0d100) | Weaker, by design: such a read took 10. Layout 2 keeps its bound. |

### The recovery that waits

**What was lost.** With restarted nodes, the old test demanded that `recover` finish with no operator, as the guarantee then said. The
new one accepts any stall that names only lost nodes, and the guarantee was narrowed. Its checks of the data are the same, and one case adds a writer.

**Why it stands.** The old test contradicted the modelled rule, which promises an end only once silent holders are evicted. The
requirements allow a pause, but not the loss of an entry whose stripe lacks one block. Counting silent nodes as lacking would cause that loss.
The simulator now pins when a stall is right. With silent nodes counted, five of its cases fail; with one more lacking holder demanded, two do.

**Safe fixes do exist,** though not in the rule. A commit mark decides every case, and on a standby alone it would cost lag but no write
latency. A standby could also fetch the stripe again from a living primary. Neither is built. After a power cut under load, about half of the
logs waited, and a promotion with them.

**The eviction does run,** by chance: in 9 of 20 runs of the case with a writer on 11d3eea, and 4 of 12 on c05acb6. All passed. Six of those 13
named only some of the lost nodes. The first form of the test would have failed if a second extent had then needed another; c05acb6 allows
that. The round `blackout` repeats its power cut until a log waits.

**A claim was false.** The guarantees said that no read gives a false nil, even past the tolerance. In
`ACommittedStripeThatLooksTorn...`, evicting the four nodes instead of starting one drops an acknowledged write with no error. That is five
losses, and looks just like a tear. The guarantees now say so.

### Changes to the audit

The model that made these wrote this table. Another [judged them](#from-c05acb6-on).

| Change | Why |
| --- | --- |
| Watermarks are sampled by a thread that does nothing else, and the record has no lock (755189d) | In the failed `disaster`, samples of a stalled log were a median 1.0 to 1.4 s apart: between two, the thread also read the entry above the watermark, and queued twice for the lock. Only 1.5 to 3.5 s counted. The rule, the faults and the load are unchanged. `disaster` and `consistent` then ran once each, on busier cores, and passed. In `disaster` the gaps were 0.3 s, and 8.1 to 9.4 s counted. |
| `disaster` shares its last steps with `blackout` | The same calls and draws, in the same order. |
| New: `blackout` and `full-disks` | Their first tries ran side by side and starved, and were stopped before any fault. `blackout` then passed. `full-disks` passed with smaller disks, half the logs and load, and larger values. But its last deletes ended before their power loss, and left only 19 values to read. It now deletes a third at a time, not half, cuts the power sooner, and fills once more at the end; it passed again. |
| `no-early-trim` passes over a probe that finds the old primary's log ended, after a promotion (written by the model that ran the suite) | The checker was wrong. `test_a_pair_keeps_every_promise_through_faults_promotion_and_rejoin` failed in 1 of 10 runs of the whole suite on a busy machine, with one violation: entry 10 of a log whose watermark was 9 could not be read. Within that probe's 170 ms, `rejoin` had taken the log back to 9, and its export holds entries 10 to 118. A trimmed entry gives an error, not an empty page, and still fails at any time. So does an empty page before a promotion. Both are now planted. |

## From c05acb6 on

A model that wrote none of these changes read each diff from 81ccb11 on, and the saved records. None hid a failure of the system. One
case lost its test.

| Change | Verdict |
| --- | --- |
| The recovery test evicts until `recover` names no more (c05acb6) | As strict as the form before it, but for allowing a second stall. Each stall must name only lost nodes that are not yet evicted, so there are four at most. Without restarts, none is allowed. |
| A thread for watermarks, and no lock on the record (755189d) | As strict. Only the sampling changed, and the probe above the watermark kept its pace. The saved `disaster` gives the stated gaps and 8.1 to 9.4 s. A torn line would fail the check, not pass it. |
| `disaster` shares its steps with `blackout` (47cedcf) | The same calls and draws. |
| The second form of `full-disks` (47cedcf) | Stricter. Both forms passed. In the second, all three power losses fall within their deletes, and 104 values are read back, not 19. In neither was a delete refused for space, so that path is left to other tests. |
| `no-early-trim` passes over a log that has ended (851af3f) | The checker was wrong. The old record cannot tell an empty page from an error. But a read just before the probe was at position 118, one within it was at 9, and the export runs from 10 to 118. `Log::Read` fails below the first position before it looks at the last, so a trim cannot give an empty page. The exception starts at the promotion, a little before it must; `export` still demands each dropped write. |
| `AFewFlushesOfLargeRows...` starts with a small row that spans the large one's key (79099fc) | **As strict for packed tables, but its old case has no test now.** That case, one large key written over and over, now gets tables of its own. Tried again with compaction stalled, it stops after four flushes, not eight, and then reads back exactly. So the bound got tighter, and nothing pins it. |
| `Switchover.DoesNotPause...` checks the role, not the settings' version (e6520f7) | As strict. The rehearsal now raises the version on purpose. With the limit on a steady lag removed, the pause succeeds and the new form fails. |
| The erasure tests take a layout, not a flag (cb0d100) | As strict. Layout 2 keeps its exhaustive losses, reads and golden bytes, and layout 3 gains the same. The rigs now write layout 3 unless told otherwise, as the server does. |
| `Busy` takes a journal's size; simulated writes state their size, and a plan may fix it (d05b853, 23d67d3) | The old callers keep their values, and the draws are the same. Seeds now pass through the node's turns. |
| The simulator's `PostNextTurn` is `Post` (33dbf0c) | No check changed. But seeds do not try the real loop's new order; only `asio_loop_test` and real processes do. |

### A read that spans a consistent promotion

The model that made this change wrote this. Another then read the diff, and agrees that the checker was wrong: no read can owe a write that was
sent after it ended. The new rule exempts a little more than that, namely reads that began before DR had acknowledged its first write.

On 6b9c5af, `consistent` reported 26 violations of `prefix`, all from one read. A recorded read is two exchanges: the log's position, and then
the values. This one began at 10:03:23.12 and got position 53,737. The log went back to 53,667 and reopened at 23.34, and the read ended at 24.32.
Three seconds later a new write took position 53,737, and the checker owed it to that read and the 25 that followed.

The rule of ca5c955 let a position stand for DR's own writes if the read *ended* after the lane's first such write was sent. Now it does if
the read *began* after DR acknowledged its first write in any lane. That excuses reads that span the promotion, and demands more of later
ones in a lane that DR has not yet written. The record passes with one observation fewer, and two older records keep their counts. In each of
the three, a position too high was planted in the first eight reads after the promotion, and all 24 failed.

`busy-log` and `disaster` also failed, each with one promise unobserved. Nothing was changed, and no round was run again. They shared 8 and
6 cores with a build and the simulator, which was a mistake. `busy-log` is marginal anyway: its one earlier pass had one finished scan.

## A failure without a log

`test_a_wait_that_spans_a_rejoin_never_confirms_a_dropped_write` failed once. The test is unchanged, and [the likely cause](waits.md) is fixed.

## From 861077b to e4d9b6e

A model that wrote none of these changes read each one. No limit, timing, workload or seed changed, and no checker. One test lost a little.

| Change | Verdict |
| --- | --- |
| The golden bytes of a member, with one level of fullness (089ab43) | **Slightly weaker, and restored.** The format changed with its page. But the level and the duty beside it were both 2, so swapping them would pass. The level is now 3. |
| The golden bytes of settings, in etcd and in a directory (b9f7d55) | As strict. One field at the end, and the lengths that follow from it. |
| The block store's tests compare a level, not three flags (089ab43) | As strict, and stricter in one place: *spent* now also means not *exhausted*. |
| `Intact` moved to a block's format, in tests, the fuzzer and the simulator's audit (1b356a9) | The same blocks, offsets and verdicts. |
| `Site` in the simulator can deny room for a large run (e4d9b6e) | There is room by default, so the seeds are as before. |
| `RandomBytes` is shared in the engine's tests | The same draws. |
| `WAIT`'s promise names two exceptions (b9f7d55) | The words are narrower, but the server is not: it never counted a standby's reads, and always used its last note of a log that had left. |

### Three new rounds, and two failures

The model that made these changes wrote this, so the verdicts are not independent.

| Round | What happened |
| --- | --- |
| `cold-reads`, new | On 0d883a8 two large writes went unanswered for 15 s, with no fault. One took effect after the check had found its key absent on the primary, so DR seemed wrong; both sites then held the same value. The stall was the server's: a large write waits for a flush before it is in the log, where the pace of tables could not see it. The round is unchanged, and passed once on e4d9b6e. That fixed only part of the stall, which the round catches only by chance. |
| `busy-log` | It failed again with `scan` unobserved, on 8 cores. The round was wrong: a scan reads the whole log, which takes longer than the time between faults. After the last fault it now stops the load and waits for a scan. The faults, seed and checks are the same. It ran once so, on 14 cores, and passed. |
| `promote-back`, new | Its first try stopped at the second promotion, since `harbor bench` on DR needs `--peer`. After its first pass, the last reads were spread over threads. A build from before b9f7d55 fails it: `WAITAOF` confirms a dropped write. |

## A put that lands late

`ThreeMembers.CallsAndWatchesLeaveAPausedOrDeadMember` failed once on b177fd4: a watcher did not show the value just put, in 60 s. The test put 0, 1 and 2
to one key without conditions, and retried each. A try that timed out at a paused member still lands when that resumes: it did in 18 of 96 pauses. So an
old value can overwrite the awaited one. Each round now has its own key, with the same faults and limits. The server's puts are conditional.
A model that did not write the change found it weaker in one way: it no longer updated an existing key. So each key is now made first. It also noted that
a late put can set the complete time back, which only makes logs keep more.

That is the likely cause, not a proven one: 229 runs that would have printed etcd's value did not fail in that way. Eight more, with 60 running at once, failed
differently: a put got no answer for 60 s. We suspect that a member lost its port to another run, and did not check.

## The block journal

dc69577 made replay skip a damaged group, but took the lap from the first group unchecked. Any of those 64 bits still cost
the whole lap. The first group's checksum now decides between its own lap and the next group's. Tests flip every bit of a
journal, and tear it at every byte over an older lap.

Left: a wholly unreadable first header still costs the lap, and a copy is replayed only up to its first missing append.
Both need a power cut before the copies are synced, and count as one of the m losses.

## Waits that ask for more, and scans that refuse

`WAIT` now covers all of a node's logs and needs a receipt from after the call, and `SCAN` refuses while a move is due ([why](client-replies.md)).

| Test | Change |
| --- | --- |
| `CommandsTest`, its fixture | The peer has answered for the idle log. Otherwise no `WAIT` could succeed, and the cases that expect none would prove nothing. |
| `WaitNeedsOnePeerToCoverEveryLogWrittenTo` | The peer also takes the other connection's write before `WAITAOF` counts it. |
| `WaitRemembersWhatWasCoveredBeforeALogMoved`, `WaitDoesNotCountAPeerThatWasEmptiedForANewSeed` | A receipt arrives after the call. The expected answers are the same. |
| The two `CommandsTest.Scan...` cases | The fake cluster's second node, which owns nothing, is drained, so that no move is due. |
| `FakeLog` | A closed log keeps its watermarks, as a real one does. |
| `test_clients.py` | Its scans start again with a new client on that one refusal, since the fixture restarts nodes just before. They expect the same keys. |

## Connections, and the window's model

- `test_a_full_node_drops_strangers_before_it_refuses_users` accepted any socket error for a TLS client over the limit.
  That client is now told why, and the test demands the error's text.
- The two `Window` tests ran in lockstep rounds, which cannot show a drain. They now run on a model with a clock and a queue.
  The bounds on fairness and on the round trip (200 ms) are the same, and held for 120 s. "The round trip is above the link's own"
  became "over 96% of the link is used".

## Wire version 2

`GarbageEndsOnlyItsOwnConnection` and `AServerOfAnotherVersionIsRefusedByNumber` spelled out version 1's preface. They now spell out version 2's, with the
same cases, and version 1 as the one that is refused.

## Clocks

The golden bytes of `Settings` gained one field, and those of `Term` two. The simulator's clock jump now also reaches a day, a whole
site, and the rest of the run. No check was changed.

## One history

| Test | Change | Why |
| --- | --- | --- |
| `test_a_primary_rebuilt_on_empty_disks_rejoins_with_a_seed` | Became `test_a_rebuilt_primary_that_was_cut_off_stops_once_it_meets_its_peer`, with the link cut while it starts | It required that a rebuilt primary take writes beside its promoted DR, which was the fault. The checks of refusal, export and seed remain. |
| `test_a_promoted_filtered_copy_never_replaces_a_complete_one`, `test_a_wait_during_the_promotion_back_never_confirms_a_dropped_write`, the uncut promotions of the round `promote-back`, the simulator's operator | Add `--force` | They promote beside a live primary on purpose. |
| The golden bytes of `Settings` and `Term` | One more field each | The reign. |

## Batches may go to a lander

Five simulator tests and one story lost, delayed or counted `mirror.batch`. With landing, most batches are `mirror.land`, so their faults no
longer struck: `Pacing.QuietLogShipsOnceAnIntervalOnTheClocksTick`, `Switchover.DoesNotPauseWritesWhenTheLagIsLarge` (and all users of `DelayBatches`),
`Promote.ConsistentOneSurvivesAKillAtEachStepAndACheckpoint`, and the seed whose source changes. They now pick both methods, through
`simulate/batches.h`. No limit, time or assertion changed. The monitor counts an entry as stored once it is in a full-width stripe of its log or of a
landing stream, and all before it are. The golden bytes of edits, snapshots and pointers gained `committed` and `grant`.

## A second model's check of the changes from a12d0b9 to 03f63f4

The model had written none of them, and read the diffs of `*_test.cc`, `tests/` and `tools/`. It found no assertion weakened, and restored none.

| Change | Verdict |
| --- | --- |
| Golden bytes, `AnyoneAt`, the wire's preface, `--force` | They follow the format or the interface, and expect as much. |
| `Window` | Same bounds, for longer, and a stricter one on use of the link. |
| `CommandsTest` | Same answers, with more evidence needed. |
| `test_clients.py` | It retries only the named refusal, and any scan that ends must still be whole. |
| The rebuilt primary | The old test required the fault. |

That model then changed four tests itself. Nobody else has checked these.

| Test | Change | Why |
| --- | --- | --- |
| The episode "two standbys are promoted" | Compares the stamps before its faults | A loser that had already yielded had the winner's stamp, so the episode awaited the winner's stepping down (seeds 657, 1616 and 1927). The product was right. |
| Chaos's twin | Allows the original's exit before the twin starts | The watcher could see the required exit first, and call it a crash. It is still required. |
| The simulator's operator | Awaits every log after `promote` | `promote` now returns without logs that wait. |
| `test_the_bundle_needs_only_the_c_library` | Its list of glibc's files gains `libdl` | Lua links it. It is part of glibc, so the bundle must not carry it. |

## Deadline rows and patches

`Workspace.SweepsKeepPaceWithExpiringHashes` tested the sweep in the write batch, which is gone. `Sweep.FreesExpiredHashesWithoutKeepingAPlace` likewise
ends with no rows. The old test's last check, that `SET` becomes blind again, has [no successor](expiry-and-patches.md#what-remains).
The unknown effect in `Entry.BadEffectsAreRejected` is now 13, not 8. The reseed's export in `test_going_back.py` has one more string, so 510 rows.

## One view of health

| Test | Change | Why |
| --- | --- | --- |
| `Intake.ASlowHelperDelaysTheFirstRebuildsAndNotEveryOne` | Became `ASlowHelperDelaysRebuildsOnlyUntilItIsShunned`: the test marks the helper after 1.5 s, and still allows 6 s in all | Repair no longer remembers slow helpers itself, and its rig runs no health watch. |
| `Placement.AvoidsSlowNodesOnlyWhileTheyAreFew` | Four of 20 are avoided and five are not; it was three and four | The bound grew from a twentieth to an eighth, plus two. |
| `EtcdRecords.GoldenBytes` | A member has two more fields; the old bytes must still open | The symptom, and warming. |
| `Pacing.QuietLogShipsOnceAnIntervalOnTheClocksTick` | Counts only batches that cross the link | It counted a batch again when a node of the peer passed it to the sink. Other random draws exposed that. |

## Extra holders

| Test | Change | Why |
| --- | --- | --- |
| `Hiccup.*` | Rewritten: no commit, read or edit waits, and nothing moves | They tested early moves, which are gone. |
| `Outage.StalledHolderIsWaitedForOnlyOnce`, `SecondStallMovesBackToTheHolderThatHasRecovered` | Became `MoreStalledHoldersThanExtrasAreWaitedForOnlyOnce`, with the same limits, and `OneStallAfterAnotherIsNotWaitedFor` | One stalled holder no longer stops a commit. |
| `SlowHolder.IsWaitedForUntilManyAlarmsAreLongPast`, `IsLeftAfterManyAlarmsIfItsOwnDiskStandsOut` | Removed; `IsWaitedForWhileManyAre` checks that the long wait ends | There are no alarms. |
| `Takeover.WaitsForAFifthHolderAndNamesIt`, `ACommittedStripeThatLooksTorn...`, `DamagedHolders.*`, `Recover.WaitsForASilentNode...` | The last writes are kept from the extra holders | Those would otherwise have the stripe, and there would be nothing to wait for. The checks are the same. |
| `Takeover.AStallNamesNoNodeThatRuns...`, `TornStripe.*` | Seven of 16 are silent, for five of 14; tears go up to 16 blocks | Nine still answer. |
| `UnknownVersion.*` in `formats_test.cc` | Four nodes, for five | They append by hand to k+m holders. |
| The golden bytes of `Extent` and `LogStripe` | One and two more fields | `left_out` and `whole`. |

## One sender in the test of running ahead

`Pipelining.TheNextBatchRunsWhileTheLastCommits` sent three jobs from three senders, and expected them to run in that order. Senders' rows are looked up
side by side, so they have no order, and the test passed or failed with the simulator's draws. All three now come from one sender, whose order is promised.
Its assertions are the same.

## Two more effects

`test_effects_are_named_as_the_docs_say` compares the effects that it causes with the manual's table, which gained `set_range` and `set_expiry`.
It now causes those too. Its assertion is the same.

## A second model's review of the changes above

It read them, and ran none. It found these as strict as before: the landers, pacing, golden bytes, placement, extra holders, rivalry, the twin, `libdl`, one sender, the effects and the reseed.
Three were weaker. The first and the last are [restored](#torn-stripes-and-two-restored-tests).

- The test of `Intake` marks the slow helper itself, so it no longer checks that one is noticed.
- The sweep's test has lost its bound on rows while the sweep keeps pace, and the random model test no longer sweeps.
- The simulator's operator no longer requires `promote` to await every log. That follows from promoting the logs that do open.

## One harness, and a moved test

The Python tests' `Pair`, `Site` and waits now rest on `testkit/launcher`, with the same timeouts. A failed verb or wait raises `RuntimeError`, not `AssertionError`, and a wait for
mirroring goes on while `status` gives no report, where it failed at once. `etcd_contents_test.cc` moved to `cli/operate` unchanged. The landing model's `TENURES` is `EPOCHS`.
The planted bug `acknowledge-before-sync` follows the sync to its new file, and seed 8 catches it.

## Torn stripes, and two restored tests

| Test | Change | Why |
| --- | --- | --- |
| The round `blackout` | It cut power until a log waited, and then had `promote` refused and hosts evicted. Now no log may wait in 11 cuts with four hosts off, and `promote` must pass with none evicted. With only nine on, logs must wait and `promote` be refused. | No cut leaves a stripe in doubt any more. Eviction as the remedy is left to `TornStripe.Stalls...`. |
| The testbed's `status` | Asks again while a site that is starting gives no report | On a busy machine it came before any process listened. |
| `Intake.ASlowHelperDelaysTheFirstRebuildsAndNotEveryOne` | As released | Repair remembers a slow helper again: a disk whose reads alone are slow is never shunned. |
| The simulator's `promote` | Waits for no log afterwards. Each must have its role at once, or be named after the command's whole patience, which counts as a failure of the command. | Restored. |
| `Pacing.QuietLogShipsOnceAnIntervalOnTheClocksTick` | Counts a hedged batch once | Slower commits caused one hedge. |
| The golden bytes of `Extent`; `StoreRig` | One more field; its cluster is a primary | Trailers. |
| The story `switchover` | Stops the load first if a window of under 4 KiB meets a link of 500 ms | That carries a third of the load, so the verb rightly gave up: 2 seeds of 10,000. |
| The story that loses etcd | Spares a recorded end of a landing stream, as it did a log's | One seed of 10,000 lost etcd and two of the three blocks of an entry that was never committed, but had been shown below full width. Nothing was left to tell of it. It is now under "Not promised". |
| `PartialFailure.AnOldAppendThatReachesAnUnfencedHolder...` | The holder misses the heir's deletion as well as its fence | An heir now deletes at once, and then the late append that the test needs was refused. Its checks are the same. |
| The simulator's plans | Some standbys use (3,1) for (2,2) | So that the shorter code is drawn often. |

## Own lookups, and the sweep's tests

| Test | Change | Why |
| --- | --- | --- |
| `Sweep.KeepsPaceWithExpiringHashes` | Restored: rows stay within one step's hashes, at two sweeps a step | It no longer asks that `SET` be blind again afterwards, which the product [gave up](expiry-and-patches.md#what-remains). |
| `Workspace.MatchesAModel...`, `Overlay.ReplayMakes...` | They sweep again, from the trailing engine's rows. A tick is an eighth of a deadline's step. | No deadline came due in 200 ms. Over 100 sweeps must find a key. |
| `ColdRows.*`, `RocksTest.PrefetchingReadsSideBySide...` | One row is read first | They count on the table's filter and index being in memory, and level 0's are no longer pinned. The checks are the same. |
| `ReadWindow.NarrowsQuickly...` | Became `NarrowsOnlyWhileManyBatchesAreVerySlow` | The [rule changed](read-window.md). |

## A model's review of the changes from 8c7ad7a

It had written none of them, and read every diff of a test, rig, harness, model, round and planted bug. No person has reviewed this.
The three weaker tests above are restored: `Intake`'s is as released, the sweep's bound is tighter, and `promote` must await or name every log.

| Change | Verdict |
| --- | --- |
| The monitor took a stripe's code from its own blocks | Weaker: a writer that chose too narrow a code would have passed. **Restored:** the width must be the site's, and only a landing stream may have a smaller k. |
| `Pacing.QuietLog...` counted a repeated batch once | Weaker: any number of repeats passed. **Restored** as it was. It passes now that landing streams have no trailers. |
| The story that loses etcd spares a landing stream's recorded end | Weaker, and it stands: nothing could know of that entry, and the manual says so. It spared 3 of 149 such episodes, beside 13 for logs. |
| `switchover` and `verify` stop the load on a narrow, long link | Stands. With that link forced and the load left on, a window of 800 bytes was outrun in 9 of 100 seeds, and one of 3,200 in 1 of 500. |
| The round `blackout` | Stricter: a wait that it required now fails it, and the refusal is still checked. It no longer shows that a cut tore a stripe; `Blackout.*` and `Trailer.*` tear theirs on purpose. |
| The testbed's `status` asks again | It no longer fails when a report is late, but no round judges by that. |
| `StoreRig` and `DamagedHolders` wait 1.1 s before they touch files | As strict: the damage must reach bytes that now wait in memory. Three new tests of `BlockStore` cover that second. |
| `acknowledge-before-sync` | As strict for the simulator. But it now plants the bug in the fallback: only the testbed's power cuts check the direct write. |
| `ColdRows`, the prefetch test, `PartialFailure`, golden bytes, the harness, `Pace`, `ThreadCredit`, the models | As strict. |
| `ReadWindow`, the commit tick | They pin new rules as closely as they did the old. |

The commits from there to 8621e53 only added checks. The reviewer then changed three tests itself after they failed, so these verdicts are not independent:

| Test | Change | Why |
| --- | --- | --- |
| The monitor's "the watermark fell" | An owner is no longer held to what a later epoch has shown | Seed 662 paused a node as it opened the log, so the monitor began to watch it only after its heir had served. It woke, and took its early probe's answer: true, but older. The check always meant to spare a former owner. It is the same for each owner's own watermarks and those before it. |
| The story in which a seed's source changes | Awaits an entry in each log before it trims | In seed 21464 one log had none, so it needed no seed, and the story waited for one. Seeds in which each log had one run as before. |
| The check of `promote --consistent` | Compares steady times, not the logs' own | After a clock's jump in seed 28499, two logs' times were 2 s apart at one moment. The cut was right. With equal leads the check is the same; it now trusts the leads that the terms record. |

A model that wrote none of those three read their diffs, and agrees with each. It did write the early probe that seed 662 exercised.

## A model's review of the changes from 5df8414

It wrote none of them. It read every diff of a test, rig, harness, model, round and planted bug that 0.2.0 had, and ran none. No person has reviewed this.

| Was weaker | Was the old one wrong? | Now |
| --- | --- | --- |
| `IsRightlySealed` passed any extent that had once been right | Yes: it demanded the seal that [deleted good copies](bugs/sealing-deletes-intact-copies.md). But nothing then checked what narrowing deletes. | **Restored:** k+m whole holders in every stored state. A copy also counts if it is synced and only its answer was lost. The author then saw `sealed-with-a-late-holder` and the new `narrowed-unchecked` caught, by seeds 9 and 16. |
| Chaos sends `EXISTS` before each `HARBOR.WAIT` | Only after a promotion, where a wait for a missing key is [now an error](bugs/wait-confirms-a-dropped-write.md). The read proves ownership by itself, so a fault in the wait's own proof would be hidden. | **Restored:** it sends the bare wait, and reads only after that error. |
| The testbed's `evict` always passes `--accept-loss` | No. Its rounds lose only m hosts, so a false refusal would go unseen. | **Restored.** |
| Every round ends its load and awaits a scan of each site | For `slow-disks`, yes: [no scan could finish](bugs/slow-disks-round-observes-too-little.md). Scans under faults are still judged, but a quiet one met every round's demand for one. | **Restored.** Only `slow-disks` has a new wait, for a scan under its load, with two disks capped and the link cut. |

| As strict, or stricter | Why |
| --- | --- |
| `TornStripe.StallsNoRecoveryWithoutFourHolders` | The old test demanded the stall. `Takeover.WaitsForAFifthHolderAndNamesIt` still checks that nodes are named. |
| `ExtraHolders.OneMoreStops...` | It demanded the seal that lost data, and pins the new one as exactly. |
| `Hiccup.LeavesASealedExtent...` | It awaits the narrowing, which is now a later step. The check and the loss after it are the same. |
| `Seal` in `takeover.pml` | It follows the new rule, and `SEAL_BY_GUESS` must still fail. |
| `sealed-with-a-late-holder`, `no-tail-rewrite` | The same bugs, where the code now is. |
| `test_a_copy_emptied_for_a_seed...`, the story `RejoinBesideDeposed` | Both reseeded over a cut link, which is [now refused](bugs/rejoined-third-cluster-never-catches-up.md). The refusal is asserted. A simulation has the source that hears nothing, and the story lets only `mirror.locate` through. |
| `test_a_promoted_filtered_copy...` | It read from a deposed primary, which was [a bug](bugs/deposed-primary-serves-old-data.md). It reads the same keys after promoting that cluster. |
| `recover` in `test_disaster.py` | It evicts nodes that a takeover waits for, which [now takes the flag](bugs/evicting-paused-nodes-loses-data-for-good.md). The same nodes may be named. |
| `test_follows_a_live_pair_through_faults` | It makes a table first, since a seal no longer keeps a dead holder for a live one. The page must show the same. |
| `UnsealedRecords.OpenAndGetTheirChecksums`, `Eviction` | An earlier release is now known by its members' records. A new test checks the refusal on each release's real data. |
| `EtcdFlags` | It accepted a release that [loses writes](bugs/accepted-old-etcd-loses-acknowledged-writes.md). |
| The simulated drive | Three in ten rots of a synced block file are now a bad sector, and a power cut empties the cache. Seeds with rot draw other faults, and no fewer. |
| The round `slow-disks` | After its old faults it cuts the link and caps two disks, until a scan ends under load. The old round could fail with no promise broken. |
| `LongKeysDoNotMakeEveryFlushRewriteTheManifest` | Larger values, so that the manifest still reaches the size that it needs. That size and the check are the same. |
| Golden bytes, and the wire's version | New fields. The stored records whose bytes changed keep the old ones as tests, but for the pointer, which only `test_a_released_builds_data_opens_whole` covers. |
| The lag's prober | It reads before it waits, as chaos does, but judges nothing. |
| `BlockStore`'s rig, etcd's `Member`, `Clocks`, `ModelTree`, `SessionTest`, the simulator's sites and operator | Moved, or given new arguments. No assertion changed. |

### A second look at two of them

Another model, which wrote neither, read these diffs from 5df8414 to cf64b7e beside the code that they test.

| Change | Verdict |
| --- | --- |
| `GoldenBytes.DirectoryEdits`, `DirectorySnapshot` | As strict. Both still pin every byte. The old bytes are kept unchanged, and must now decode to the same records, which was not checked before. But the samples leave the new fields empty, so two of those could change places unseen. The pointer's old bytes had been dropped, and are now checked too. |
| `sink_fuzz.cc` | As strict. A seed's term became a history of that one term, drawn from the same input, and no check changed. `CheckStart` refuses a single term just where the old check did. Only damage to the message gives it several terms. |

## A model's review of the changes from cf64b7e

It wrote none of them, and read every diff of an existing test, rig, simulator check and model. No person has reviewed this, and nobody has reviewed what it restored.

| Was weaker | Was the old one wrong? | Now |
| --- | --- | --- |
| `Crowd::Finish` let the leader lose a listed write that was never acknowledged | Yes: it forbade the sweep of an expired key. | **Restored:** only a key that can expire may go. |
| `Clock.APrimaryBelowFullWidthShowsNoExpiredKey` waited 1 s before the crash | Only if the owner dies: an heir now withholds a last write that has no mark. That is a loss of availability, which the wait hid. | **Restored:** both old timings run too. The heir must refuse that key, and show it once the nodes return. |
| `test_a_released_builds_data_opens_whole` waited for all nodes before it read | Yes: a read may be [refused until then](bugs/requests-fail-just-before-the-last-node-starts.md). But a wrong answer there would go unseen. | **Restored:** it also reads at once, and only `CLUSTERDOWN` is excused. |

| Weaker, and it stands | Why |
| --- | --- |
| The storage audit stops at a sealed extent's length | [Nothing reads the rest](bugs/simulator-calls-unused-bytes-damage.md). Each block before it is still checked. |
| The check of seals remembers a copy that it saw on a disk | It always remembered a holder's answer, and a wipe is no fault of the seal. A copy that was never whole still does not count. |
| `Namesake.*` asserts the stop that an expected failure called a bug | The behaviour is the same. The rebuilt primary, which must stop, sends the same messages. The refusal by `peer add` is a new check. |
| `NoWaitConfirmsAWriteThatARejoinDropped` awaits the close for 1.1 s | The connection now stays for a second on purpose. `DroppedWrites.*` checks that it confirms nothing meanwhile. |

| As strict, or stricter | Why |
| --- | --- |
| `Witnesses.ThatRecoverMissedStopTheLogWhenTheyReturn` | The same assertions, with a file that lacks the added nodes. With the old file the log must now stay closed, which `AbsentHolders.*` checks. |
| `Stragglers.AHelperThatDies...` | The same 2 minutes for the rebuild with the helper dead, and the same check of the bytes. Only the survey, which needs that helper, comes later. |
| `PartialFailure.AnOldAppend...` | One more lost message keeps the old owner ignorant. The late append must still be taken, and never acknowledged. |
| `Pipelining.TheNextBatch...` | It checks an order, which a slower sync cannot give to an executor that waits for commits. |
| The operator's allowance for going back | It is given only while a `rejoin` of that cluster runs, and ends as before. |
| `LogPageTest.*`, for the real-process test of `HARBOR.LOG` | That was an expected failure, and estimated a size. These count every reply's bytes, and demand each effect once. No real process runs that case now. |
| `Takeover.TornStripeIsWithheld...`, `test_a_primary_shows_no_write...` | They forbid showing the stripe, and the first still demands that it survives. |
| `takeover.pml`, the monitor's quorum | With no wider quorum they check what they did. Three new weakenings must fail. |
| `Orphans.*`, `DamagedHolders.*`, the stories that lose etcd, the former expected failures | Stricter: a tighter bound, more cases, or a check that must now pass. |
| `test_large_reads_hold_up_no_small_one` | It was a lenient expected failure that timed a read. It now counts the readers answered first, and allows under 100 of 200, where a single line would give 136. |
| `ImpostorAmongEight`, larger `3x` sites, golden bytes, `Entry`, the simulator's reads, renamed helpers | They follow the code. No assertion is lost, and the old bytes must still decode. |

It also mended races in three new tests of real processes:

| Test | Race |
| --- | --- |
| `test_empty_spares_a_log_that_can_be_built_again` | It failed once in two runs: `accept-loss` lists logs by owner, and the test expected them by number. It now sorts them, asks again while a log changes hands, and also checks that the other log is empty. |
| `test_a_damaged_revision_on_one_member_undoes_no_eviction` | It could kill the fourth node before that had joined. Found by reading. |
| `test_a_primary_shows_no_write...` | A thread of the paused node could still store the write. Found by reading. |

Another model read these, which came last: the restorations above; `SharedReportTest.NodesAreAskedOnlyForViewersAndOnceForAllOfThem`, which now counts each of a report's two questions;
and `GoldenMessages.Shipping` and `Landing`, which pin one more field. All were as strict, but for the first test in the table, which no longer checked an exit status. It does again.

## Two tests of full disks

From f1ffbac, `FullDisks.LeaveEverySnapshotExactWhicheverMergesAreRefused` lifted the limit on space at steps 59 and 119.
That was weaker, as another model found. [The stall that it avoided](bugs/flush-waits-for-a-merge-that-cannot-fit.md) is fixed, and the test has its first workload again.

`BlockStore.TheReserveIsNotForRepairAndItsLastPartOnlyForCommits` now expects *short* with two thirds of the reserve left, since
[that level was moved](bugs/deletes-use-up-the-room-for-merges.md). Its next check is stricter, and a test of `DiskSpace` checks *full*.

## Shared failure domains in the random simulator

One other model read the first three, and found them justified. Another checked the last.

| Change | Why |
| --- | --- |
| Three seeds in ten draw shared domains, and strike whole ones | They are drawn last, so the other seeds keep their plans. |
| Most restored backups are recent | An old one also takes the directory back, which stops the log before its marks are looked at. |
| `switchover` and `verify` stop the load on one more link: a window of 800 bytes with a round trip of 190 ms | Weaker for that link. It carries about 4 kB/s. In seed 2136 it shipped 4,197 entries while clients wrote 5,348, so `switchover` rightly refused. |
| The story of a seed whose source changes waits 500 ms after `peer remove` | It assumes that the seeded site has no entries. In seed 22046 a log had changed hands 66 ms before, and its former owner was still shipping. Harbor called that copy a fork, but the ledger held it to the new primary's history. |

The second found that the wait hides no bug. It replayed seed 22046 without the wait, and saw the same failure: the seeded site had the old primary's entries through 161, far beyond the promoted one.
It then only told the ledger that the seeded site need not follow the promotion. Harbor reported the fork at the same instant, both rejoins finished, and the audit of exports and `verify` passed.
Nothing promises that shipping has stopped when `peer remove` returns. The wait does cost this story its rare case of a finished seed that is ahead.

`EtcdRestoredLive.VouchesForNoFormerOwnerOnceItIsMarked` now shares its steps with an expected failure, and asks the owner without the ledger. It still demands an error, and another model found it as strict.

## Waits, large fields and exports

Models that had not written these changes read them.

| Change | Verdict |
| --- | --- |
| Four tests no longer expect `WAIT` to count a filtered peer | Justified: they demanded an unsafe count. |
| `WaitRemembersWhatWasCoveredBeforeALogMoved` lost its last line to `WaitAfterHandoff` | Justified: that line pinned the bug. |
| `OnlyALargeHashTakesARangeDelete` expects one more row; `MemoryEngine` flushes plainly when a merge does not fit | As strict |
| The expected failures of scans of large fields and of reseeds became ordinary tests | As strict or stricter |
| Golden messages and directories gained fields; `TwoTimes` takes parameters | As strict |

## Retries, takeovers for reads and clocks

A model that wrote none of these changes read them. It ran only the tests that the last two paragraphs name.

| Change | Verdict |
| --- | --- |
| `RefusedWrite`: a like write no longer clears `CLUSTERDOWN` or `READONLY` | Stricter: the old lines demanded an unsafe confirmation. The counting of retries is now checked with `NOSCRIPT`. |
| `test_losing_a_whole_failure_domain_loses_nothing` waits until the count of unreadable stripes is known | As strict about loss: `status` gives any count above 0 at once, and the first count must be 0. It no longer demands a complete survey at the first try. |
| `Clock.APrimaryBelowFullWidthShowsNoExpiredKey` demands the live key in every case | Stricter |
| `Clocks` moved to a header, and `SetUntil` calls `NoteDate`, as the commands do | As strict. No limit or time changed. |
| `FullDisks.LeaveEverySnapshotExactWhicheverMergesAreRefused` never lifts its limit | Stricter |
| `ListedTerms.KeepsTheLatestOfManyScatteredReadsAndInventsNone` grew with its table | As strict: it still overfills it. |
| The expected failures of an idle log, a short string's expiry, a slow boot and a former owner became ordinary tests | As strict or stricter, with the same steps |
| The expected failure of a third cluster's export gave way to two ordinary tests | Stricter: they cover entries too. |
| `takeover.pml` lets a trailer follow a stripe that an earlier recoverer dropped | As strict: only `READS_ONLY` can reach that case. |
| Golden members, identities, fences, directories and pointers gained fields | As strict. The earlier releases' bytes are still read, now for an identity too. |
| Tests of lost ends, large hashes, reigns and crowds share their steps | The same steps and seeds |
| The promise of reads below full width excepts the last of four holders | **Weaker,** past the tolerance. [It buys a right answer](bugs/last-of-four-holders-answers-no-reads.md), and has an expected failure. |
| The manual no longer says that a node always keeps below `storage.memory` | **Weaker.** That bug is open, and has an expected failure. |

`test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead` lost its `xfail`, and now begins the log's directory after every node has joined. That is **narrower**.
Both forms fail before the fix, and the old form passed 20 of 20 runs after it. But with the fifth node started after the log had opened, the old form still waited for the dead node, in 3 of 3 runs.

`test_a_released_builds_data_opens_whole` and its archives are unchanged. It passed for 0.1.0 and 0.2.0.

## The simulator's ledger skips withheld entries

A model that did not write [that change](bugs/simulator-took-a-withheld-entry-for-shown.md) checked it. It is **justified**: the old rule fails seed 2169 for an entry that nobody was shown.
The model planted five bugs. Under each rule it ran seeds 1 to 300, and the 95 directed simulations of torn stripes and reads below full width. The same tests and seeds failed under both.

| Planted bug | Directed tests that fail | Seeds that fail |
| --- | --- | --- |
| A withheld key is read | 4 | 0 |
| A withheld key reads as nil | 3 | 0 |
| Other keys read as nil while an entry is withheld | 2 | 1 |
| A withheld entry is shipped | 2 | 0 |
| An heir withholds none of its log's own entries | 12 | 0 |

A reply at a withheld position is now checked only once the ledger has an entry there. That left no more replies unchecked: under either rule, none in the directed tests and 38 in the seeds.
Under either rule the seeds rarely catch a fault in withholding, so the directed tests are what guards it.

## The changes for 0.4.0

A model that wrote none of them read every change to an existing test from 53548b7 to dc9b1df. None hides a lost write or a wrong answer, as far as it could tell.
It ran only simulations: of expiry, of `peer add`, of the set-ups below, and seeds 1 to 300.

| Change | Verdict |
| --- | --- |
| The expiry judge lets a key be refused for its whole life after any power loss | **Weaker, and mostly restored.** Until a promotion, it now fails a refusal after 10 s beside a peer that never lost power. Two boots that the peer did not hear apart are excepted. About early expiry the judge is stricter than before. |
| Directed tests of clocks accept an error in place of the value or nil | Right where no site watched the outage. **Restored** in nine tests, for the cases that still serve the value. |
| The ledger asks `LogTime::Judge` what has expired | **Restored:** it compares the deadline itself. It still takes the measured gaps from the product. |
| Every simulated `peer add` is forced | **Restored.** Only a new primary's adding of a peer that the old one may reach needs force. |
| `OneMoment.LetsLogsTrim...` awaits the log's catching up, and then 30 s more | The old test was wrong: it gave 30 s to a retry that takes 27.7 s and a report that comes every 10 s. **Now bounded** by 32 s and 11 s. |
| New set-ups in `Hiccup`, `StuckLog` and `AskTheLastOfFour` | As strict. Of 40 seeds the old ones fail 11, 5 and 14, on a precondition or on the documented error for an expired key below full width. The new ones fail none. |
| `harbor bench` no longer hangs up on a former owner that is up | Sound, and its timeout is unchanged. But its counts of unknown outcomes compare only with those of the same client. |
| Full disks are freed by expiring hashes, not long strings | **Narrower,** since that command now gets `OOM`. Only the engine's tests still free space by a string's expiry. |
| The archives of releases start with `--moved`, as after a boot in 2100 | **Narrower.** No archive is opened without that flag, or under a clock that has run on. |
| Redlock's lock lives 3 s, not 50 ms | As strict: the next lock must still outwait it. The old test timed a reply. |
| A restored etcd loses its seal in tests | As strict. With the seal, they would test a lost etcd. |
| Old folders, a rebuilt primary, balancing beside a dead node, a third boot to one date, and settling two gaps by dates | The behaviour was meant to change, and the tests demand the new one. |
| Expected failures that became tests, and golden bytes with new fields | As strict. The earlier releases' bytes are still read. |

### The last changes

Another model, which wrote none of them, read every change to an existing test from dc9b1df to 3661ef5, and the restorations above.
It found none that hides a bug. No person has reviewed this, and nobody has reviewed what it restored.

| Change | Verdict |
| --- | --- |
| `RateLimit.CountsEveryCopyOfABatch` checks each send, not one total | The old test was wrong: a batch is paid for by the pause after it, so the total depended on where the last one fell. The rate now has 0.2 s of slack, not 2 s. The last batch had no bound, and is **now bounded** by the size of a batch. That is 5 s of this rate, so a burst is still held less tightly than before. |
| The monitor checks no rebuilt table on a full disk | **Too wide, and narrowed** to nodes that started on a full disk. Seeds 1 to 300 check 7 of 1,823 copies that way, and seeds 1 to 1,500 pass. The failing seed's log fits the explanation, a journal that could not be replayed. But that build was not run with the change, so nobody saw the copy mended. |
| The standby in `PeerCatchUpOfManyLogs` has no peer | Right for the test that counts proofs, whose limits are unchanged. **Restored** for the other two. |
| A key set between two settled outages gives errors, where it expired | The old test was wrong: it trusted the dates between the outages, which can expire a key early. The errors had no end in the test. **Now** the key must be gone 20 minutes later, which is the second outage. Dates are now refused only if the total runs backwards. |
| An heir's delay is its own after two late periods, not three | A [fix of the product](bugs/slow-heir-is-excused.md). The failing test is unchanged, and so is the test that a slow log is not chased. A new test pins the other edge: one late period is still excused. |
| Redlock's lock lives 3 s | As strict, judged by reading. The next lock cannot be had until that one expires. Neither form would notice an early expiry. |
| `UsableCopy` writes tables until one avoids the owner | As strict. Only the set-up changed. |
| The reproduction of a wait that counts a forked peer forces the rebuilt site to start | As strict. It still reaches the fork, and its verdict is unchanged and passes. |
| The earlier restorations, and the two bounds in `OneMoment.LetsLogsTrim...` | Stricter than what they replaced. Once a story has two boots that the peer did not hear apart, it demands no witness for the rest of its run. |
| `narrowing.pml` may begin with a dip | Stricter: the old start remains, and one more weakening must fail. |

## A model's review of the changes from 88abfbe

A model that wrote none of them read the changes to tests, fixtures, checkers, planted bugs and models, from 88abfbe to 7509dc59. No person has reviewed this, and nobody has reviewed what it restored.
It ran the tests that `InOwnStripes` had taken off the default path with streams again, except that of `Pacing`. It judged the rest by reading.

### Weaker, because the product is

| Change | Verdict |
| --- | --- |
| A disk that knows more of a stream does not stop logs that opened without those entries | A weaker promise about a wrong answer: 0.3.0 stopped the log. It takes a loss on more than m disks that leaves no trace. It is open, and `LateStreamBlocks` is its expected failure. |
| `LaterBlocks.*` run only in the log's own stripes | This hid [a bug](bugs/recovers-doubt-outlasts-the-true-disks.md), which now has an expected failure. The six cases still have no form with streams. |
| `StuckLog.ThatIsIdle...` and the 4 s case of `PlannedMove.Awaits...` run only there | The old tests were right. With streams they are expected failures of [an open bug](bugs/streams-add-two-waits.md). |

### Weaker without need, and restored

| Change | Now |
| --- | --- |
| Three tests of `AbsentHolders`, two of etcd's mark, two of `ReadsOnly`, `Fading` and those of a rejoin beside a loss ran only in own stripes | They pass both ways. With streams, the first five expect the stream's message. `Fading` and the rejoins store each batch at once, to get as many extents. |
| Every stock client got the manual's settings for following a primary, so none ran with its defaults | Only `test_following.py` uses those settings. It and `test_script_clients.py` pass. |

### Weaker, with a reason

| Change | Verdict |
| --- | --- |
| Two tests of fences, `Takeover.TornStripeIsWithheld...`, `PlannedMove.GoesAhead...`, `Scrub.ABadSectorPast...` and `Pacing.IdleLogsBeat...` run only in own stripes | Sound: their set-ups delay, tear or count those stripes. `StreamCommit.*` has the fences for streams. |
| `LargeStart` bounds etcd's records with streams by the small site without them | Chosen after a failure: they grow 5.47 times, against 5.28. Accepted, since the old run remains and streams need fewer records at both sizes. The margin is 3%. |
| The flood in `KeepingHistory` has 300 writes, not 200 | Sound: 200 barely passed the room, and so held nothing up. The assertions are the same. |
| Two set-ups give no key a deadline | Sound: below full width an expiry cannot commit, and they had passed by the luck of their seed. |
| No foreign disk goes into a node that never joined | Sound: a directed test demands that such a cluster stops. |
| `lag` and `entries-read` are not compared with Redis 7.0 | Sound for `lag`, which has its own test. `entries-read` has none. |
| Drives with rot may keep a dropped branch's copies | Wider than its reason, which is a bad sector in the journal. Only space is at stake. |

### As strict

- The golden bytes, renames, moved helpers and planted bugs that followed their code. The bytes of earlier releases are untouched.
- Set-ups that now also stop, tear or spare a stream's owner, and the `--local` users, who behave as all users did. `ColdDisks` allows each stream the listing that it allows a log.
- `test_overhead.py`, which checks its old bound with history off, and again without history's bytes. The committer's tick, which changed by design and is pinned exactly.
- The simulator's checkers, and the later changes to `StreamCommit.*`, `Branches.*` and `own_grant.pml`.
- The recorder of clients' requests. It calls a read late only if no position in the read's span explains it otherwise. It had judged by the first position that fitted.

## A model's review of the changes from 0772e317

A model that wrote none of them read the changes to tests, fixtures, checkers, models, loads, guarantees and known issues, from 0772e317 to 071d218f. No person has reviewed this, and nobody has reviewed what it restored.
It ran what it restored, and the standby's catch-up on both builds. It judged the rest by reading.

### Weaker, because the product is

| Change | Verdict |
| --- | --- |
| A key may now be served late by one message's delay, after a watched outage, a promotion or a change of ruler | A narrower promise. The watched outage was added after a failure, together with a fix for slow first answers (c903777c). |
| The known issue of a restarted ruler became one of a ruler that returns | The old case is fixed and tested. Deadlines can still come [16 ms early, plus drift](bugs/returning-ruler-undoes-a-small-step.md), which has an expected failure. The 150 ms after a promotion left the list: either of two fixed causes would explain it, but it was never traced. |
| A standby that catches up on overwrites has 240 s, not 15 s | A longer limit, since the fix paces the catch-up. But the old test was allowed to fail, and this one must pass with no space added. It passed in 71 s with its set-up, and 0772e317 fails it at 240 s. The larger reserves that the removed known issue covered were not run again. |

### Weaker without need, and restored

| Change | Now |
| --- | --- |
| The snapshot of formats replaced the golden bytes, but has only the names of the fields that settings and roles derive | `EtcdRecords.DerivedFieldsOfSettingsKeepTheirBytes` has the old bytes, and the new level. |
| `LateStreamBlocks.StopTheLogs...` no longer chose a late disk that holds none of the stream's directory | It runs with both choices, and passes. |
| `BackupStories` went from 20 seeds to 15 (f4443256) | 20, which pass. |

### Weaker, with a reason

| Change | Verdict |
| --- | --- |
| The fleet's load always shares one connection among a node's logs (e432434e) | An easier load where a node has several logs, though it is what cluster clients do. Such figures from before and after do not compare. The row `logs` reports both ways. |
| `harbor bench` makes its requests 64 KiB at a time | Sound: the rate and the intended times are the same. But the old client starved itself, and bounding what it makes [took the share of the peak from 38% to 129%](twice-the-peak.md) with shipping unchanged. So the known issue's old and new figures do not compare. |
| The fleet expects a flow only of logs that a host had from the start, and none after a late start | Sound: it only ends a useless run early. The records are checked as before. |
| Stories with mixed levels start stopped nodes around `recover` | Chosen after a failure, and wider than its reason, which is empty nodes that rightly exit. It would hide another node's exit there. `Levels.AClusterThatAnEmptyNodeFounds...` tests the known case. |
| The final audit skips a branch that has ended | Sound: its logs are gone, and the drills still demand that no copy or pin remains. |
| `Hiccup.LeavesASealedExtent...` waits 20 ms before its crash | Timing that changed after its set-up failed. Accepted, since the set-up is still asserted, and `LosesNothingIfTheOwnerDies...` is unchanged. |
| A refused verb may write under `harbor/audit/` in an earlier release's etcd | Sound: that is the design, and all other keys must stay. |

### As strict

- The other golden bytes. The snapshot has the same blocks, checksums, frames and 15 kinds of rows, and all 21 methods. The bytes of earlier releases are untouched.
- `SlowClockCalls.*`, the handoff below full width and `Replays.*`, which are stricter. `OneRuler.*` had relied on the ruler's bug, and now sets a clock back itself.
- `test_limits.py` waits for a deadline before it demands that the key is gone, and the disaster-day test waits for every node. Both were wrong.
- Holds in place of following pins, the table of roles, `DamagedBackups.*`, moved helpers, and the fixtures of `LandingStreams`, `ShipRounds`, `LargeStart` and `Pacing`.
- `own_grant.pml`, whose invariants and weakened rules all remain. The simulator's new plans for levels and many logs change some seeds' stories, and add checks.
- The known issues of the sweep and of a handoff below full width, which went or shrank with a fix and a test.

## A model's review of 54990756 and 0ef4b180

A model that wrote neither commit read these two, and no others. The last commit reviewed is 0ef4b180. It built and ran nothing, and did not see the failed runs' logs. No person has reviewed this.

| Change | Verdict |
| --- | --- |
| 54990756 restores the bytes of the settings' derived fields | As strict as the dropped check. The bytes are those of 0772e317, with one more field for the level. |
| 54990756 runs `LateStreamBlocks.StopTheLogs...` with both late disks | Stricter than either earlier form. The old choice is back, and each gets a new site and all assertions. |
| 54990756 gives `BackupStories` 20 seeds | As strict as before the cut. |
| 0ef4b180 makes `test_limits.py` wait for every removed key, not only the last | As strict as the promise: the test was wrong. A standby must hide a key only once it holds an entry from the deadline or later, and reading the last key ensured that for one log alone. Now every removed key's log has such an entry before the wait for the mirror. The 5 s, the load and the single exact comparison on the standby are unchanged. Since the reads can make those entries, the test does not show that an unread key expires on a standby. No time is promised for that. |
| 0ef4b180 makes `DEL` skip an adjacent repeat of a key | **It hides a real regression in memory, which stays open.** Replies and data stay right, since such a repeat counted 0 and the entry already names the key. But `test_a_crowd_with_the_most_arguments...`, though unchanged, sends one key a million times, which is just the case that is skipped. It no longer reaches the notes that took a node of 256 MiB to 263. |

The cause of that regression remains: each missing key adds a note, where it once added nothing. A million different missing keys still make an entry of 30 MB. So do two keys in turn, which the known issue does not cover.
With keys a few bytes longer, the entry passes 32 MiB and the `DEL` is refused, as the changelog warns.

This breaks nothing in [the guarantees](../docs/concepts/guarantees.md), which have no bound on memory. It widens the exception to [`storage.memory`](../docs/operating/memory.md), and a line in the known issues is no fix.
At 0ef4b180 the case has no expected failure and no bug file, since [that of large values](bugs/large-values-pass-a-small-memory.md) does not mention it. It needs both: the same test with different keys of one slot, and with two keys in turn, at the same 256 MiB.

## A model's review of 2fa58019

A model that did not write this commit read it. The last commit reviewed is 2fa58019. It built and ran nothing. It read the author's two logs of seed 1052, but saw neither the watchdog's failure in the CI nor a run of the memory test's new cases. No person has reviewed this.

| Change | Verdict |
| --- | --- |
| The simulator's watchdog goes from 120 to 600 real seconds under the address sanitizer | **Looser, and raised after a failure, but it hides no hang.** Seed 1052 passes in the plain build, and in the sanitized one without the watchdog. Both give trace `f822e1d032a73fdc` and 8,337,496 events. The sanitized run took about 140 s, nearly all of it CPU, so the old limit ended a sound run. Seeds, faults, checks and limits in simulated time are unchanged. Plain builds keep 120 s, and an endless loop still fails. The logs do not show whether this story once cost less CPU. |
| `test_a_crowd_with_the_most_arguments...` with one key | As strict as at 0ef4b180. The key gains a hash tag, and the sizes, the crowd and the assertions are the same. It still sends only the repeats that `DEL` skips. |
| The same test with a million keys, as an expected failure | **It records a real regression, which stays open, and its mark is too wide.** It removes no earlier check. But it accepts any `AssertionError`, so a wrong reply to `GET` or `DEL` would count as the known failure. The check that others get by comes after that of memory, so it is not reached while memory fails. With `strict=False`, a pass fails nothing either. So no assertion in this case can fail the CI. Only the check of memory should be expected to fail, and it should come last. |

Two keys in turn still have no test, though the known issue now covers them. The mark and the index of bugs name `notes-of-a-huge-del.md`, which 2fa58019 does not contain.

## A model's review up to f8a85fc1

A model that wrote none of the changes read every diff of an existing test, judge, monitor, Spin model and benchmark client after 2fa58019. The last commit reviewed is 34c24424, which differs from f8a85fc1 only in the journal's index.
It ran only the simulated tests in the first two tables and the others that share their reading of the time. No person has reviewed this, and nobody has reviewed what it changed in 8932e15a.

### Weaker, and restored

| Change | Verdict | Now |
| --- | --- | --- |
| 95c25846 deleted `ManyLogs.OfNodesThatDieTogether...`, which f0e24ffa had added. Its message does not say so. | **The test was right, and the system fails it:** one log moves twice. | It is back with the same load and limit, as the expected failure of [an open bug](bugs/log-moves-twice-when-nodes-die-together.md). |
| 95c25846 let `AbsentHolders...TooFewOthers...` accept any reason from a stream. | **The test was right.** Its checks of safety were kept, but it no longer saw a stream offer `accept-loss` where every write could be recovered. | It demands the waiting nodes' names again. That passes with its seed, and fails with 4 of seeds 1 to 20. One of those is the expected failure of [an open bug](bugs/stream-reports-a-loss-under-an-old-etcd.md). |
| The returning ruler's test measures the log's time, not the site's. | Right, since keys expire by the log's time. But it dropped the bound of 16 ms on the site's step without need. | The bound is back, and holds. |

### A test that the reviewer changed after it failed

| Test | Why it was wrong | Now |
| --- | --- | --- |
| `ReturningRuler.SetsNoLogsTimeBackAfterALongPause` read −10 ms at 9aa1dce8, against a limit of −5. | The write that took the reading ran 9.8 ms after it was sent, and a batch gets its time first. The next three readings were −1, −1 and 0. Such a wait could also have hidden a step ahead. | The reading is the highest of up to ten, and ends with one that took under 1 ms. Limits, faults and seed are the same. With the conversion of leads taken out of the program, two of its fellows still fail by the original 12 and 60 ms. |

### Weaker, with a reason

| Change | Verdict |
| --- | --- |
| The monitor skips rebuilt copies on a node that started with a read-only disk (cd82e387). | The monitor was wrong: it read a file whose journal could not yet be replayed. The copy is not marked as checked, and the fault ends with a boot, so the check is only put off. |
| `test_damage_on_all_members_but_one...` looks for the damage's name after the mending (276a94d3). | The name may now come later, within the unchanged wait for the mending. Accepted, since nodes that read only the sound member have nothing to name. That cause was read from the code, not traced. |
| `bench/repair.py` turns history off unless it gets `--history` (f35ee878). | An easier load than a young site's default. It compares with earlier releases, which had no history, but its figures must say so. |

### The benchmark client

It still measures lag honestly. A write is covered only when a server's answer shows a watermark past it, at the time when that answer arrives. Neither change touches the rate, the intended times or the counting.

| Change | Verdict |
| --- | --- |
| A redirected probe has its own connection until it is answered (f6dc9a78). | It removes a wait that was the client's own. The opening log's lag still counts in full, and writes still share their connection. |
| The slot map is fetched only when the list of nodes has changed, and from a random server first (677114b3). | A stale map could only make the figures worse. But it spares the servers work in a failover that other client libraries would cause. |

Both can lower a failover's figure with no change in the server. So two builds compare only if one client measured both.

### As strict, or stricter

- `LostStreamOfCopies.IsNoticedByAPeer...` drops the probes that could store the write which it means to lose (276a94d3). The set-up was wrong, and the assertion is the same.
- The expiry judge allows a key to end 1 ms early, not 2 s. The huge `DEL` must now pass at the same 256 MiB, though two keys in turn still have no test.
- `JointCommits.*` reads the same values from etcd, and checks the revision too. The mock in `test_bench.py` lists slots as real servers do. The fuzzer's check of the applier is the same condition.
- Three tests expect exit code 2 for a missing `--yes`. The manual's tests follow its pages, and the two commands that `test_runbook.py` skips run in `test_replay.py`.
- The existing Spin models changed only in comments. The fleet gained a phase and an option, and lost no check.

### Promises and known issues

No promise of ae1a7db4 or of 0.3.0 (05096af) has vanished. These are weaker.

| Since | What is weaker |
| --- | --- |
| ae1a7db4 | A key is late by about a message's delay for *each* promotion, watched outage and change of ruler, and the bound of 16 ms is no longer stated. That is the price of expiring none early. The known issue went whole although only its early half was fixed, so its late half is back. |
| ae1a7db4 | A read that meets a deadline beside a commit waits for it, where it was answered by an older time. The answer is stricter. |
| 0.3.0 | A landing stream's wait or loss can affect all logs that used it, and a loss without a trace can now be a stream's. Below full width such a log may serve no reads, which is an exception to "reads go on with as few as k holders". |
| 0.3.0 | A key that may have expired in an unmeasured outage gives errors. A site's monotonic clocks must keep within 0.01% of each other, and `settle-outage` must not be given too much. In return no key expires early. |
| 0.3.0 | `promote --consistent` may go further back or be refused, and its promise covers only entries of 0.4.0. It no longer assumes that the nodes agreed on the time. |
| 0.3.0 | `UNCONFIRMED` is an error after which something may have changed. Only confirming users get it. |
| 0.3.0 | A rebuilt primary's file or TLS folder must name its peer. In return the two need not reach each other. |

Every other known issue that went has a bug file with a fix and a test. One that is new since ae1a7db4 has neither a bug file nor an expected failure: after a standby loses more than m blocks, its source shows the old watermark for a while.

### Wording

Four entries cited a document that is not in the repository, and four did not say that a review or a rewrite was a model's. They are mended.

## A model's review from f63a5ae8 to ff1feba2

A model that wrote none of the changes read every diff of an existing test, fixture, checker and Spin model, and of the manual. That includes later changes to tests that are new since f63a5ae8.
It built and ran nothing, and changed no test. No person has reviewed this.

### Weaker at ff1feba2

Only the first two tests were in 0.4.0.

| Change | Verdict | What would restore it |
| --- | --- | --- |
| `PruningBackups.NoFailedEmptyOrPartialListing...` hides all but the packs, where it hid only `manifests`. | The fault changed, and the old one is no longer tried. The new folder `index` is not among the listings that fail. | Both faults, and a failed listing of `index`. |
| The stream `wide` in `test_rdb.py` has a count of 2,000, above what its group has read. | The old input cannot compare equal, since an export now lowers the group's count. But no real server loads such a group any more. A unit test only compares two dumps. | A case that loads one, and expects the lowered count. |
| `test_evictions_from_before_the_import...` ends once the import follows again (8311dd08). | It no longer writes after the failover, or compares any data. | The write and the comparison. |
| `test_a_stream_whose_last_nodes_are_large...` became `test_elements_that_grow_unforeseen...` (8cf7ac81). | Free memory went from 4 to 8 MiB, and large elements from 300 to 100 KB. It gained a list and a check of peak memory, but no longer looks at what Harbor holds. | The old test beside the new one. |
| `DamagedBackups.AFollowerGetsPast...` loses the manifest at the next listing, and not at 35 s (cacbbdd7). | The assertions are the same, but the fault's timing changed and the commit gives no reason. | Both timings. |
| `test_a_pause_that_fails_after_its_commit...` moved into the simulator (f7ab47ce). | Lost messages replace killed nodes. The exit code and the printed command to undo the pause are not checked. | The old test beside the new one. |
| `AWaiterKeepsNothingOfTheRequestsBeforeIt` sends 200 KB for each waiter, where it sent 600 (f358ca0b). | The bound stayed at 600 KB, so it is looser. It still fails if all 20 waiters keep their requests. | The old size. |

Rolling upgrades now go from level 1 to level 3, both as processes and in the simulator. They keep every assertion, but none starts at level 2, where users of 0.4.0 are. The data that 0.4.0 stored is opened by `test_upgrade.py`.

### Changed with a reason

| Change | Verdict |
| --- | --- |
| The test of a full branch must now pass, and skips writes to a branch that is gone. | Its pauses, sizes and limit of 500 ms are the same. Its author reports that the branch goes while it is filled, so the mirror is timed only after the drop. |
| `AbsentHoldersOfAStream...` must now pass with seeds 1 to 20, where seed 2 was expected to fail. | Stricter. It looks for the nodes' names 10 s later, but forbids any report of a loss in those 10 s. |
| Three tests in `reign_news_test.cc` expect a refusal and then force the promotion. | That is the new rule for a removed or relayed site. Each refusal must now give its own reason, so a dead primary still cannot pass for a healthy one. |
| The peer in `PendingWaitsLeaveRoomForOtherClients` keeps confirming. | A wait now needs a receipt from after its call, which another test checks. The load and the bounds are the same. |
| `LongStringsAndFieldsCount...` reads 9,000 times, where it read 600 (d1936f1b). | It is looser because the limit is: a string now counts once for each 8 KiB, and not for each 512 bytes. |
| The test of etcd's watch writes each value conditionally. | The set-up was wrong, since a retry could write twice. The assertions are the same. |
| The test that a command leaves an earlier release's cluster alone skips the archive of 0.4.0. | That release serves beside this one. The three earlier archives still run. |

### As strict, or stricter

- The test of a `3x` standby's last node must now pass, at the same rhythms. The random test of `replay` allows no line to be left out, and has a third form.
- Two tests of damaged backups pick their objects in another way, to pass over `index`. The backups' fixture forks its ledger when the point is chosen, before it is reached.
- The import's helpers and its tests of succession moved, and lost no assertion. The test of a restored etcd accepts only a definite yes or no.
- The four Spin models that changed gained properties, steps or weakenings, and lost none.

### Promises that are weaker

| Promise | What is weaker |
| --- | --- |
| A cursor of `SSCAN` works on any node and never expires. | It is withdrawn. A scan starts again once, and can then get an error. In return it misses no member. |
| Harbor never drops a branch. | It drops one, with its writes, when the mirror needs the room. |
| Of two primaries in touch, the earlier is deposed. | A promoted peer that only receives deposes nobody, so both take writes. The guarantees list that as a promise of its own, and not as an exception. |
| A wait confirms nothing once its era has ended. | The page on waiting now excepts a wait that names a peer. The guarantees do not. It is [an open bug](bugs/replaced-primary-confirms-through-another-peer.md), like the replies on other keys after a filtered peer's promotion. |
| A confirming user's reply survives a promotion. | The exceptions now name removed sites and those fed only by a standby. Promoting one needs `--force`, if the news has reached it or a site in its reach. |
| `HARBOR.WAIT` answers 1 once a peer has the write. | It needs a round trip after the call. With an era and no name, it needs every awaited peer. The answer is stricter, but less available. |
| A filtered peer delays only its own keys. | Until the upgrade is finalized, one that is down delays all keys of a log that moves. |
| The default restore has all that logs had if they stopped within a minute. | That is 2 s if agents divide the logs. The promise also excepts writes that a promotion gave up, but covers every successful run and not only the last. |
| A write may pass over 1,048,576 elements. | Strings, removed members and patterns now count, so some transactions that ran are refused. A large blocked command can also be refused. |
| An export carries a stream's groups. | It lowers a group's `entries-read` to the stream's count. The manual does not say so. |
| `replay` leaves out only the lines that it cannot apply. | In a trimmed log, one such line leaves out its whole slot. In return no transaction is torn. |

### After that review

The next review checked these changes.

- The empty listing of `manifests` is tried again. The prune now succeeds by the index, so the test requires that the backup verifies and keeps its latest time.
- A real server again loads a group that has read more than its stream added.
- `AWaiterKeepsNothingOfTheRequestsBeforeIt` keeps its smaller requests, since the larger ones passed on 0.4.0. Its bound is now one such request.
- `test_example.py` and `test_following.py` promote a paused peer, which now takes `--force`.
- The tests of a promoted receiver's `rejoin` became one expected failure, when that fix was undone.
- The two tests of imports, the follower's lost manifest and the failed pause are not restored.

## The review up to 8e86b810

A model that wrote none of the changes read every diff of an existing test, fixture, checker, harness and model from ff1feba2 to 8e86b810. That includes the list under "After that review".
It built and ran nothing, so each risk of a chance failure comes from reading. No person has reviewed this.

| Change | Verdict | What would restore or mend it |
| --- | --- | --- |
| `Restores.LeaveNoPartOfALargeKeyWithoutItsDeadline` reads through the mark of an unfinished key. | **Weaker.** The mark is a deadline in the year 9999, so "has a deadline" always holds. The old test guarded against a key that never expires, and a killed restore now leaves one, which gives errors. | Also run the old body with `plan.ceiling = FormatLevel{2}`. At level 3, kill the restore, pass the true deadline and expect nil. That is an expected failure today. |
| `OpenBug.AReseedLeavesNoSecondCopy...` became `Reseed.KeepsTheOldCopy...`. | **Weaker.** The old test wanted the standby's log to keep its entries. The new one reads one key from a branch. The old copy cannot be promoted, and no test shows that. | Keep `open_reseed_test.cc` of 806fccfd beside the new test. |
| `OpenBug.TheSecondOfTwoScans...` became two tests in `begun_scans_test.cc`. | **Weaker.** Both new tests scan the other node first. The old one did not, so it showed a scan from an outdated slot map. That bug is still open, and now has no test. | Put the old test back, under a name for that case. |
| `Scrub.DamageThatWasFoundIsMended...` waits 200 ms before each crash. | **Weaker in its timing.** The wait gives the note time to commit. The second move and the check of the notes are stricter. | Also run the old steps: one crash with no wait, then the end of the interception, then the boot. |
| `DatedDeadline.IsNotEarlyAfterASmallStep...` waited 2 s, not 45 s. | It was weaker, since it ended before the date may follow the clocks. | Restored in 8e86b810, with both waits. It is now stricter. |
| `Gap.IsMeasuredByAPausedPeer...` never resumed the peer. | It was weaker in that step. | Restored in 8e86b810. It is now stricter. |
| `Stamps.BelowTheirLevelArePlainTimes...` follows a new rule, and tries one date after one outage. | **Weaker.** It had five dates around two outages. Idle times now leave out outages below level 3, and no expected failure shows that. | Keep the five dates, and expect each one back. Run `CallTest.AnIdleTimeCountsAMeasuredOutage` at level 2 as an expected failure. |
| `CoveredWrites.AChainThatWentOnFromAFilteredCopy...` adds a run, and 2 s before the promotion. | **Weaker in its timing and load.** A promotion straight after the only run and one change is no longer tried. The assertions are stricter. | Also run the old steps, and expect the refusal. |
| `LongStringsAndFieldsCount...` uses a transaction, not a script (806fccfd). No list had this change. | **Weaker.** The script could time out first, so the old test was unsteady. But no test now looks for this limit's error from a script. | Keep the script too, with a long `options.script_timeout`. |
| The tests of a promoted receiver's `rejoin` became one expected failure. | **Weaker.** The simulated test also lost `crowd.Finish()`, and a chain's `rejoin` has no test. The mark accepts any `RuntimeError`, even a timeout in the set-up. | Keep the simulated `rejoin` as an expected failure in both topologies. In the process test, expect only that refusal. |
| `PruningBackups.NoFailedEmptyOrPartialListing...` hides `manifests` again. | As strict for that fault. **A failed listing of `index` is still not tried,** though `prune` lists it. | Add `kIndexFolder` to the loop of folders. |
| Two tests of imports, the follower's lost manifest and the failed pause. | **Still weaker.** No commit has restored them. | As the review up to ff1feba2 says. |
| `test_an_emptied_member_that_is_called_new...` became the case `called-new`. | The old test could never pass, and the new one is as strict about the flag. The old steps had two empty members, and the new ones have one. | |
| `test_a_member_that_missed_anothers_whole_life...` holds etcd's start back. | As strict. It is now skipped beside a bundled etcd. | |
| `BootWithClocksBehind.ExpiresNothingEarlyAtARightBoot...` expects an error, and then the value. | As strict about early expiry. The old answer would serve a key late if the peer were right. The error is a cost of [the fix](bugs/clocks-behind-in-an-unwatched-outage.md). | |
| `test_only_harbor_restores_a_dump...` demands a refusal, not a read. | As strict about the crash. No encoding suits both kinds of server. It adds the second size, a control and Harbor's own restore. | |
| `Confirmation.NoneIsShownOnceTheLossIsAccepted` drops the first notice. | As strict. It still asserts that there is a watermark just before the loss is accepted. | |
| `DamagedRevision` names its damaged member twice, and damages every copy of the record. | As strict. That store must believe the member, as it did before. | |
| `Passwords.TheDigestOfALongOneIsWrong` | Stricter. It tries both sides of 64 bytes, and an old hash keeps an expected failure. | |
| `SetScanTest.*` replace `OpenBugOfSets.AScanThatChangesNodesTwice...`. | Stricter. Every page comes from another node, and the members are counted. What is left has an expected failure. | |
| `KeepingHistory.ATimeWhoseEntriesWereGivenUpIsRefused` | Stricter. It wants the mark at both levels, and at the right position. | |
| The monitor excuses only the site that goes back. | Stricter. It had excused every site. A test with a `Crowd` still does. | |
| The tests of idle times, many switchovers, forgotten gaps and a lone member's revision must now pass. | Stricter, with the same faults and timing. | |
| A real server loads a group that has read more than was added. | As strict. It expects the lowered count. | |
| `AWaiterKeepsNothingOfTheRequestsBeforeIt` has a bound of 200 KB. | As strict again. One kept request fails it. | |
| `test_example.py` and `test_following.py` force a promotion. | As strict. Both peers are paused, and every later check is the same. | |
| `sites.pml` lost the step in which `rejoin` gave the primary a new reign. | As strict. The program lost that step too. | |
| `tests/formats/0.4.1.txt` lost `follows_loss`. | As strict. No release wrote that field. | |
| The fleet ends its bench and watchers after an early signal. `Reseed.KeepsTheOldCopy...` also loses etcd. | As strict, and stricter. | |
| New: `test_a_branchs_outage_is_settled_by_its_name` | It could fail on a slow machine, since its wait for the branch ended at the first error. | Mended by 8e86b810. |
| New: the two scans in `test_moves_under_clients.py` | **May fail on a slow machine.** `await_scans` raises `KeyError` for a log with no owner, and `ConnectionRefusedError` if the stopped node is still named. | Let `scan` return `None` in both cases while it is used to wait. |
| New: `test_ioredis_overdraws_no_account...[kill]` | **May fail on a slow machine, rarely.** Nothing waits for the watch's copy to leave before the kill, or for the new owner to hear of it before the debit. [Both races are open](bugs/library-sends-a-watched-transaction-elsewhere.md). | Such a failure is a real overdraft, so close the races in the server. |
| New: `test_an_import_that_halts_in_its_pause...[stopped]` | **May fail on a slow machine, rarely.** Its second cutover must fit in 8 s. The shared `CUTOVER` allows 60 s. | After the reopening, accept either a cutover or a refusal that leaves the source open. |
| New: four expected failures in `test_import_succession.py`, `test_import_sources.py` and `test_expiry_after_boot.py` | Their marks have no `raises`, so a broken set-up counts as the known bug. | Name the exception. |
| New: `test_a_follower_stores_nothing_while_its_folder_is_away` | It checks the message, but never that nothing was stored. | After the message, wait for some rounds and list the folder. |

### Since that review

No other model has checked these changes.

- Restored: the tests of large restored keys, the reseed, the filtered chain, the listing of `index`, the dated deadline, the paused peer, the outdated slot map and the follower's folder. Three expected failures of imports name their exception.
- Made steady: the waits in the tests of scans and of a branch's outage, and the import that halts in its pause.
- Still weaker: the scrub's 200 ms, the five dates of `Stamps.BelowTheirLevel...`, the script's limit on long strings, two tests of imports, the follower's lost manifest, and the failed pause.
- A site now changes its own settings, to note its reign's age, and that ends its logs' grants. So the fixture of commits through streams first waits 5 s if there are two sites. And two `LostEnd` tests, which put a whole standby back, tell the watch of grants to forget what it had promised.
- The tests that came with the ages of reigns, and the tests of stamps that they replace, landed after the review.

### The review up to 99007bf5

A model that wrote none of these changes read every diff of an existing test, fixture, simulator check and model from 8e86b810 to 99007bf5, and in 6f9eeaeb.
It built and ran nothing, so each risk of a chance failure comes from reading.

| Change | Verdict | What would restore or mend it |
| --- | --- | --- |
| `TwoPromotions.TheLaterStandsThoughTheEarlierReturns...` was deleted. | **Weaker.** The old test was right for the old promise. No test now runs its faults. | Keep its steps, and expect that the operator chooses. |
| `TheLaterStandsThroughBootsWithRightClocks` now expects both sites to stop. `stamps.pml` no longer wants right dates to be uncontested. | **Weaker on availability.** The old test was right for the old promise. This is a cost of [the fix](bugs/a-sites-clocks-order-promotions.md). The model is stricter on safety, and has switchovers. | |
| The simulator's `Rivalry` promotes the winner again if it has stopped after a guess. | **Weaker on availability,** for the same reason. It takes the program's own record for proof of a guess, so a needless guess passes. With no stored ages, any two stamps count as guessed. | Allow it only after a boot, or before `upgrade finalize`. |
| `chaos` gives `--force` when it promotes a deposed site. | **Weaker.** It would no longer notice a needless refusal there. The old step could now be refused rightly. | Try without the flag first, and accept only that refusal. |
| `Jump.OfTheStandbyThatABootCorrects...` wants a live key to be in doubt until the outage is settled. | **Weaker on availability.** The key used to be served with no operator, and that answer was right. This is a cost of [the fix](bugs/promoted-peer-forgets-that-the-dates-differed.md). It is as strict about early and late expiry. | |
| `test_the_largest_value_stays_within_the_least_memory` stores 512 KiB, and wants 16 MiB refused. | **Weaker in its load,** since the promise is narrower. The old test was right. The peak's limit is the same, and five kinds of request try it. | |
| `test_many_clients_read_the_largest_values...` limits only DR's memory. | **Weaker** for the primary, which would now refuse the value. As strict for the reads. | |
| `test_recover_needs_no_eviction_if_a_third_node_had_joined_late` must pass, but first waits for new directories. | **Weaker in its timing,** and stricter in its verdict. The old test could not fail on a wait, and waiting is right just after the join. A simulated test still checks that window, for a restart. | |
| The fixture of `test_moves_under_clients.py` reads a slot map. | **Weaker in its load.** Its scanners no longer come from a host with an old map or none. Only tests over fakes have those. | |
| `FilteredSite` makes its filtered peer a receiver. | **Weaker on availability.** A filtered peer that may lead now holds up all keys. The old expectation was unsafe, as `ReplacedPrimary.ConfirmsNoKey...` shows. | |
| `AWatchThatItsClientEndedStopsNothing` ends with `DECR`, not `INCR`. | **Weaker.** The same transaction after a reset is now refused once, on purpose. A new test holds it to once. | |
| A `Crowd` excuses only a site that rejoins or is promoted consistently. | Stricter, since no watermark or trim was checked before. **Weaker in one way:** that site's ledger now allows stale answers too. The `Crowd` never ends either excuse, even if the command is refused. | End both once the command has ended and the site has caught up. |
| `OpenBug.AWaitOvertakesARedirectedWrite...` waits 5 s, not 1.1 s. | **Weaker in its timing,** to show what is left of the bug. `AnnouncedWrite.*` must pass for a retry after 2 s. | |
| The fixture of commits through streams first waits 5 s if there are two sites. | **Weaker in its timing.** The tests need a grant that lasts, so the wait is fair. Their faults no longer come while two sites first meet. | Run one of them with no wait. |
| `test_an_import_that_halts_in_its_pause...` accepts a refusal, and then cuts over again. | **Weaker,** as the last review advised. The old test needed a fast machine. The source must still stay open, and the data must match. | |
| Two `LostEnd` tests make the watch of grants forget what the standby promised. | **Weaker** in that check, for one log of one site. The check was wrong there, since the test itself erases those entries. | |
| `TwoSources.AStandbyDoesNotShipAgain...` lets the primary go back, and adds a takeover. | Stricter. The test puts that site's disks back, and its `Crowd` had excused every site. | |
| `test_a_connection_does_not_page_on...` wants one error on a new connection, and then both pages. | Stricter. The old test accepted a silent read across a fork. | |
| `WaitTest.AWaitWithAnEra...` expects 0 where the wait names a peer. | Stricter. The old answer was the bug. | |
| The expected failures for passwords, killed restores, trimmed replays, double moves, replaced primaries, two promotions, a branch's outage, receivers and a removed peer must now pass. | Stricter, with the same faults. | |
| `OpenBugOfWatches.ASecondWatchHidesALostOne` must pass, but moves the log instead of dropping the connection. | As strict. `TransactionsOfOtherKindsDoNotUseItUp` has the dropped connection. | |
| `Replays.KeepAKeyHidden...`, `LeaveOutATrimmedWrite...`, the tests of a filtered copy, of clones and of a peer at another's address | Stricter. Each has more cases or checks. | |
| `awaiting.pml`, `roles.pml` and the table of roles | Stricter. Each gains a property or a case, and loses none. | |
| `WordOfAPrimary.IsNotStored...` expects a peer to count only from finalizing. | Stricter. The old value vouched for a peer that might be behind. | |
| The tests that were restored after the last review, and the marks that now name their exception | Stricter, as that review asked. The steadier wait for scans is as strict. | |
| `Renouncing.IsRefused...` lacks the level, not the room. | As strict. There is now room for more reigns, and a new test rejoins three times. | |
| `test_a_replaced_primary_that_kept_a_replica...` has new steps. | Stricter. The old steps remain as an expected failure, under another name. | |
| `LoneMember` writes its first record through another store. | As strict. A new test covers that writer. | |
| The simulated drive's `Allocate` resizes a file at once, with no sync. | As strict about room, and it now shrinks a file as the real one does. The new size always survives a power cut, which the real one does not promise. | |
| `tests/formats/0.4.1.txt` changes or drops fields. | As strict. No release wrote them. | |
| `LostTail.AStandbyIsNotReadShort...` must pass, after 50 s and not 6 s. | Stricter. It briefly had 70 s, which is now an expected failure. `arrears.pml` leaves that timer out, and says so. | |
| The expected failures for slow syncs, a standby's last node and the return of the true disks must now pass. | Stricter, with the same faults. A last node that restarts at once keeps its expected failure. | |
| The repair rig can note damage, the fake router can wait, and simulated nodes finish a killed `recover`. | As strict. The first two are off by default, and the third follows the program. | |
| Two expected failures of `SCAN` became tests that read a slot map. | It was weaker, since both bugs remain for a scanner that reads none. | Restored in 79e777f3. |
| New: `PowerCutOfFour.UnderLoadLeavesTheLogsWritable...` | It lets 4 of 16 seeds wait, so it shows less than its name says. | Check that each wait follows a late holder. |
| New: `test_a_replaced_primary_that_kept_a_replica...` | **May fail on a slow machine, rarely.** It orders one failover, and Sentinel may abandon that. | Mended: it orders it again. |
| New: `test_clones.py` with 12 nodes | **May fail on a slow machine.** It names six nodes that may not have joined yet. | Mended in 40c30fae. |
| New: the wait for directories in `test_absent_holders.py` | **May fail on a slow machine.** A move that an earlier node's start caused can end the wait. | Partly mended: it waits for four nodes. Also wait until the directories stay put. |

The tests of unanimous commits have since left with [that attempt](bugs/four-nodes-wait-after-a-power-cut.md). The next review says what became of the other requests.

### The review up to b9eb8fce

A model that wrote none of these changes read every diff of an existing test, fixture, simulator check and model from 99007bf5 to b9eb8fce.
It built and ran nothing, so each risk of a chance failure comes from reading.

The last review's requests are met: the steps of `TwoPromotions`, a cause for a guess in `Rivalry`, `chaos` without `--force` first, the end of a `Crowd`'s excuses,
a commit through streams with no wait, and directories that stay put. Two leave a little slack. `Rivalry` takes a restart of most processes for a boot, and a `Crowd` does not require that its last leader's excuse ends.

| Change | Verdict | What would restore or mend it |
| --- | --- | --- |
| A seed's 120 s count CPU time, not real time. | **Weaker,** and changed after three seeds had failed. The old limit was wrong to count the wait for a core. A loop still fails, and so would seed 1008386, but a seed that blocked would have hung. | A stricter form exists: limit real time less the wait for a core, which `/proc/self/schedstat` gives. A second, longer limit on real time would at least end a hang. |
| The watch of grants ignores a change of `since`. | **Weaker.** The old check was wrong for a standby, whose heir now raises it. But any change passed, also in a primary's own grant. | Allow only a rise, and only in a standby's grant. |
| The simulated operator drops the old copy when `rejoin` advises that. | **Weaker.** The old operator was wrong to ignore the advice. But a needless refusal then passed every seed. So did one that comes after the site has stopped taking entries, which had no expected failure. | Allow it only where the refusal has a cause. |
| The three tests of `PowerCutOfFour` and `unanimity.pml` left with unanimous commits. | **Weaker.** Two tests demanded what only that design gave, and an expected failure replaces them. `rests.pml` has the rests. But `LosesNoWriteThatTwoDisksForget` was about safety, and its namesake has no case of four nodes. | Put it back, and start the last node before the read. |
| `ChangingPeersStory` replaces a dead machine if too few are left for a stripe. | **Weaker in its faults,** with the same checks. The old test was wrong to demand that a command ends below full width. | |
| `Witnesses.StopAClusterThatWasFounded...` crashes the nodes, where it cut their power. | As strict. Founders now wait for silent nodes, and `Founders.*` demand that. | |
| `UnfinishedReseed.*` and `LaterBlocks.KeepALogWithStreams...` replace expected failures. | Stricter. The first looks for the write in the log, which now keeps it, and not in the old copy. | |
| No directed test turns off all checks of watermarks and trims. | Stricter. At most one site is excused. | |
| The expected failure for five `3x` nodes is strict, and names its wait. | Stricter. **It may fail on a slow machine, very rarely:** if the harness is held up between its signals, the log may move and then open. | |
| `arrears.pml`, `vouching.pml`, the planted bugs, and a second story for one seed in nine | Stricter. Each gains a case. What is owed in `arrears.pml` no longer falls, as in the program. | |
| Each site has its own file of skew, and the harness waits for an etcd member that lists nobody yet. | As strict. The harness was wrong. | |
| The ledger skips entries once a verdict has failed. `tests/formats/0.4.1.txt` reuses a field. Several tests moved into helpers. | As strict. The run has already failed, no release wrote that field, and the steps are the same. | |
| New expected failures | All are strict. Four accepted any reason: `ALogWaitsAfterAPowerCutOfFour...`, `AReceiverThatClaimsLostEntries...`, `AStandbyThatKeepsThemIsNotRefused` and `ATimeThatIsListedIsRefused...`. The others test the wrong result itself, name their reason, or have a twin that passes without the trigger. | Check the message. |
| New: `test_the_export_of_a_filtered_old_copy...` | **May fail on a slow machine.** It slowed the link before the peer was known to hold a copy, and a reseed then keeps none. | Wait until the peer is mirrored. |
| New: `test_etcd_outlasts_a_full_disk...` | **May fail on a slow machine, rarely.** One read had only 2 s. After one failure it came to accept a start on a full disk, which is right, and it still demands the data. | Repeat that read. |
| New: `BusyLoop.IsVouchedForWhileItSpins` | **May fail on a very crowded machine.** It needs a fifth of a core in one of 100 tries. | |
| `test_no_all_clear_is_given_while_an_open_log...` has a branch, and waits for the refusal and not for `status`. | Stricter. It also checks the advice. | |

The next review says what became of these requests.

### The review up to ba1a8ae2

A model that wrote none of these changes read every diff of a test, fixture and simulator check from b9eb8fce to ba1a8ae2. No Spin model changed.
It built and ran nothing, so each risk of a chance failure comes from reading.

Five of the last review's requests are met: only a standby's `since` may change, and only upward; `LosesNoWriteThatTwoDisksForget` is back, and starts the last node before the read;
four expected failures check their message; the filtered export waits for its mirror; and the read from etcd is repeated. The first two rows below are met in part.
The slack in `Rivalry` and `Crowd` remains, as do the risks in `BusyLoop` and the expected failure for five `3x` nodes.

| Change | Verdict | What would restore or mend it |
| --- | --- | --- |
| A seed also has 1,200 s of real time. | Stricter, since a hang now ends. **Still weaker** than the first limit of 120 s. A seed near its CPU limit fails if it gets less than a tenth of a core. Seeds 1008386 and 2010395 still exceed the CPU limit. | Limit real time less the wait for a core. |
| The simulated operator drops the old copy only before finalizing, or while a log is not refilled. | Stricter. **Still weaker** before finalizing, where any such refusal passes. An empty log, or one with no status, also counts as a cause. The [late refusal](bugs/second-reseed-is-refused-too-late.md) now has an expected failure. | Ask for a cause before finalizing too. |
| When faults heal, the simulated operator unlists a machine that died before the founding, and restarts the waiting nodes. | **Weaker on availability,** and changed after seed 2010059 had failed. The old test was right for the old promise. This is a cost of [the fix](bugs/founder-goes-on-beside-a-silent-node.md), and a known issue. It applies only to the first primary, if log 0 never had an owner. There the restart would also hide a start that hangs for another reason. | |
| `ExcuseWatermarks` is deleted. | As strict. Nothing called it. | |
| `AStandbyThatKeepsThemIsNotRefused` names its reason. | Stricter. It shows that the run fails as if the standby lagged, and does not succeed. | |
| `ATimeThatIsListedIsRefused...` names its reason. | Stricter. It checks only the last refusal. | |
| New: `test_a_crowd_that_reads_many_stored_keys...`, a strict expected failure | **May fail on a slow machine, very rarely,** if its clients overlap so little that the node stays within 128 MiB. Its author saw 215 to 260 MiB in six runs. Any failed assertion counts as the bug, also in its set-up. | Raise an exception of its own for the peak. |
| The other new tests | They use simulated time, so a slow machine does not change them. Their three expected failures name the wrong result or have a twin that passes. | |
