# Runs of the audit, the simulator and the model

[Testing](../docs/internals/testing.md) says how to repeat them.

## The audit

[`testkit/audit`](../testkit/audit/README.md) records what clients send and get back, and checks that against
[each promise](../docs/concepts/guarantees.md). A model that wrote none of the server ran it, working from the requirements and these docs.
No person has reviewed it. **It found no violation** in any of the runs below, and no process crashed. On one machine it found
a stall of large writes, and three of the fifteen rounds [failed at first](#results-of-the-rounds).

| Promise | One machine, 0d883a8 and e4d9b6e | Separate machines, b407f9b |
| --- | ---: | ---: |
| `watermark` | 206,907 | 148,492 |
| `prefix` | 902,932 | 606,186 |
| `log-order` | 4,206,295 | 6,778,683 |
| `exactly-once` | 286,267 | 278,430 |
| `exact-bytes` | 860,341 | 776,209 |
| `never-waits` | 6,187 | 10,811 |
| `no-early-trim` | 3,383 | 6,641 |
| `durable` | 50,679 | 52,824 |
| `linearizable` | 234,952 | 181,149 |
| `transactions` | 217,447 | 174,975 |
| `refusals` | 19,403 | 5,855 |
| `pipeline-order` | 4,651 | 2,096 |
| `expiry` | 3,068 | 1,276 |
| `wait` | 102,792 | 71,386 |
| `wait-read` | 52,426 | 38,864 |
| `harbor-wait` | 95,459 | 67,809 |
| `read-only` | 6,273 | 1,642 |
| `slot-map` | 5,493 | 2,191 |
| `scan` | 398 | 231 |
| `converged` | 192 | 144 |
| `promotion` | 4,461 | 2,908 |
| `export` | 3,937 | 1,845 |

The figures count observations. An observation is one comparison, and the same read serves several.

The audit can fail. `tests/processes/test_audit.py` plants a violation of each promise in a record. A build from before `WAIT` covered
reads fails `wait-read`, one from before [the last fix of `WAIT`](waits.md) fails the round `promote-back`, and a DR site whose `fsync` does nothing fails `watermark` after a power loss.

It can also miss. The runs stored a few gigabytes at most, so compactions and rebuilds were short. An earlier audit passed code
that then [lost an extent at full size](unfinished-tables.md), in a compaction that outlasted five of its holders. The audit
does not try bit rot, rolled-back disks, seeding, filters or a third cluster. [Other tests do](../testkit/audit/README.md#what-it-leaves-to-other-tests).

### The audit on one machine

```sh
make
python3 -m testkit.testbed.fault_rounds /dev/shm/bed out                      # as root; all rounds, in about 50 minutes
python3 -m testkit.testbed.fault_rounds /dev/shm/bed out2 --rounds blackout   # one round
grep -E 'VIOLATED|UNOBSERVED|PASS|FAIL' out/*/faults.txt
python3 -m testkit.testbed /dev/shm/bed down                                  # only after a failure
```

Runs with different folders can go side by side, with about 8 free cores and 20 GB of memory each. On fewer cores the recorder
may starve, and a round then fails with a promise unobserved.

Each round starts a new pair on [the testbed](../testkit/testbed/README.md): 6 primary and 18 DR hosts unless noted, with TLS, passwords,
8 logs and a 40 ms link. `log.retention=0`, `storage.flush_size=4MiB` and `repair.delay=15s` make trims, tables and rebuilds
frequent. Beside the recorder, `harbor bench` offers 16,000 writes a second. A power loss drops unsynced writes. A round ends
with `verify` and a scrub of both sites. The seconds are for a round that has cores to spare.

| Round | Seconds | Faults |
| --- | ---: | --- |
| `processes` | 205 | Kills, power loss and clean stops of an owner, alone and with m-1 others; pauses; power loss of heirs as they prepare |
| `partitions` | 225 | Two-way and one-way partitions within each site and across the link; checkpoints and power loss behind a cut |
| `lost-disks` | 220 | With 19 DR hosts and 1 GB of blobs: m disks and an etcd member wiped on each site, then replaced or evicted; power loss of an owner during the rebuild |
| `whole-sites` | 140 | Power loss of each site and of both; 5 DR hosts down; two etcd members down; etcd emptied, and `recover` |
| `slow-disks` | 210 | With 8 and 30 hosts: disks capped at 20 to 100 IOPS, and stalled holders; power loss of an owner meanwhile. The run had 953 early moves and 24 marks of a slow disk. |
| `slow-machines` | 140 | An owner and another host stutter, run at half speed or get slow paths, while the link's delay changes and a third host loses power |
| `busy-log` | 240 | One log at 40 MB/s, whose owners are killed or stopped while threads share a compaction; then a scan of it |
| `switchover` | 80 | `switchover`, and power loss of the new primary |
| `disaster` | 90 | Some logs cut off; the primary and 4 DR disks lost; `promote`; writes on both sites; `rejoin` |
| `consistent` | 90 | The same with `promote --consistent`, and a minute's retention |
| `promote-back` | 240 | 4 logs. Five forced promotions back and forth, three of them behind a cut, each with a `rejoin`; between them an owner loses power. Eight new connections a second on each site write or read a key, and then keep asking `WAIT`, `WAITAOF` or `HARBOR.WAIT`. A confirmed key must be on the peer at once, and on both sites at the end. The recorder stops after the first `rejoin`. |
| `blackout` | 180 | At half the load, all DR loses power and 4 hosts stay off, until a log waits for them; they are started. Then the same with the primary lost too: `promote` must fail and name them; they are evicted and never return; `promote`; `rejoin`. |
| `full-disks` | 440 | Disks of 768 MiB, 4 logs and 2,000 writes a second. Values of 1 MiB fill the primary, twice; a third are deleted while an owner loses power. Then another file takes every byte of 15 DR disks, and the primary fills and deletes again. Every value and every delete is read back on both sites. |
| `large-values` | 350 | 2 logs and 2,000 writes a second. Four clients set, overwrite and delete strings and fields of 1 to 16 MiB among small ones, and check their reads on both sites. 16 owners are killed or lose power just after they start a thread, as a flush of a large row does. Every key is read on both sites three times: then; after a power cut of both, with m disks of each wiped; and after the rebuild and another cut. |
| `mixed-pipelines` | 120 | One log and 4,000 writes a second. Six clients pipeline writes of 16 bytes to 16 MiB and reads, each of one key, and check their order. The owner is killed, stopped or loses power, six times. |
| `cold-reads` | 170 | 14 DR hosts, so that nothing can be rebuilt; 2 logs. After 200,000 values of 1 KiB among large ones, DR loses power, and every value is read with 4 hosts down. Then again, while the last two are paused and lost. |

### Results of the rounds

Two rounds ran at a time, with the disks in memory, on a busy 32-core machine. Each had 6 cores, or 8 and 14 for `busy-log`, whose idle time
went to a build. e4d9b6e differs from 0d883a8 only in the pace of tables while a large write waits. The counts above are of the 17 runs that passed.

| Rounds | 0d883a8 | e4d9b6e |
| --- | --- | --- |
| `processes`, `partitions`, `lost-disks`, `whole-sites`, `slow-disks`, `switchover`, `disaster`, `consistent`, `full-disks` | Pass | Not run |
| `blackout` | Passes. In its two power cuts, 2 and 1 of the 8 logs waited. | Not run |
| `large-values` | Passes, with 214 large writes | Passes, with 207 |
| `mixed-pipelines` | Passes, with 188 pipelines answered | Passes, with 191 |
| `promote-back` | **Its first try failed**, since the round gave `harbor bench` the wrong peer. It then passed: 445 connections waited for a dropped write, 147 of them until a promotion back, and none was confirmed. | Passes |
| `cold-reads` | **Fails** before its first fault: two large writes got no answer in 15 s. One landed later, between the check's reads of the two sites. | Passes, with 10 blocks left in every stripe |
| `busy-log` | **Fails with `scan` unobserved**, and no violation. No scan finished between two faults. | Passes, now that it [ends with a scan](test-changes.md#three-new-rounds-and-two-failures) |

In the runs that passed, and in the failed `busy-log`, `verify` and the scrubs found nothing. `harbor bench --check` found all 41 million
writes that it was owed.

**e4d9b6e does not end the stall.** With default settings and one log, four clients set values of 16 MiB through a 10 s burst of 4 KiB values
at 60 MB/s. The slowest took 13.9 s on 0d883a8 and 9.0 s on e4d9b6e, in one run each on 6 shared cores. ff90df6 bounds the wait for room,
and [what remains](results-workloads.md#limits) is mostly a wait for compaction.

**On ff90df6, 13 of the 15 rounds ran, once each, and all passed with no violation.** `partitions` and `busy-log` did not run on it.
A second model that wrote none of the server ran them three at a time, on 6 cores each, with the disks in memory.
Each of the 22 promises was observed, though these runs are not in the counts above. `verify` and the scrubs found nothing, and
`harbor bench --check` found all 33.7 million writes that it was owed. These runs did not measure the stall.

| Rounds | ff90df6 |
| --- | --- |
| `processes`, `lost-disks`, `whole-sites`, `slow-disks`, `switchover`, `disaster`, `consistent`, `promote-back`, `full-disks` | Pass |
| `blackout` | Passes. In its two power cuts, 3 and 1 of the 8 logs waited. |
| `large-values` | Passes, with 217 large writes |
| `mixed-pipelines` | Passes, with 185 pipelines answered |
| `cold-reads` | Passes, with 10 blocks left in every stripe |

### The audit on separate machines

The bundle ran on 5 primary and 18 DR virtual machines of 4 cores, with TLS, passwords, 12 logs and a 40 ms link.
`log.retention=0`, `storage.flush_size=4MiB` and `repair.delay=15s` made trims, tables and rebuilds frequent. Beside the
recorder, `harbor bench` offered 8,000 writes a second. Six rounds, each run once, took 12 minutes on the same data. A power
loss dropped unsynced writes.

| Round | Faults |
| --- | --- |
| 1, recorded from both sites | Power loss of single machines, of 4 DR machines together, and of one and two etcd members; a 36 s cut with checkpoints; minority and one-way partitions; pauses; 4 DR and 2 primary disks wiped, with an etcd member on each site; all of etcd killed |
| 2 | Power loss of all DR, twice, once just after 4 disks were wiped; 5 DR machines down; DR's etcd emptied, and `recover` |
| 3 | Clocks moved by an hour on 14 machines and by 20 s on one, and back; two power losses meanwhile. Expiry was judged by log time only. |
| 4 | Power loss of the whole primary, twice, the second time behind a cut; 4 DR machines destroyed; `promote`; writes on both sites; `rejoin` |
| 5 | `switchover`, which dropped nothing |
| 6 | The whole primary lost for good while shipping; `promote` on the 14 DR nodes left |

`harbor bench --check` found all 4.7 million writes that it was owed. Users were changed on all 23 running nodes, and their
connections closed within a second.

## The simulator

### The long run

These ran on one 32-core machine, beside other work. The server of 42f794a is that of d796342.

| Run | Commit | Result |
| --- | --- | --- |
| `harbor_sim --count 100000` | 42f794a | Every seed passes, in 18 minutes on 8 cores |
| `harbor_sim --count 20000` | 0d883a8, and e4d9b6e | Every seed passes |
| `ctest` under ASan with UBSan | 0d883a8 | All 23 suites pass |
| `ctest` under TSan | 0d883a8 | 22 suites pass. `simulate` **timed out** at 900 s, on 6 cores shared with the ASan run, with no report. Split over 24 processes, all its tests pass. |
| The round `large-values`, under ASan with UBSan | 6b9c5af | Passes, with 141 large writes and no report |
| `harbor chaos --seed 7 --seconds 120`, under ASan with UBSan | 0d883a8 | Passes, with 287 handoffs |
| The same under TSan | 0d883a8 | Passes, with 242 handoffs |
| `harbor chaos --seed 7 --logs 256 --handoffs 5000 --round-seconds 50` | d796342 | Stopped after 7 minutes and 1,897 handoffs, with every promise held |

`taskset -c 0-3 harbor chaos --logs 256 --seconds 40` saturates both clusters. On e6520f7 it passed all eight runs: five with seed 7, and one each
with 8, 9 and 10. Most recorded writes outlast their client's 150 ms there. [The journal](overload.md) has every run.

### Planted bugs

`testkit/plant_bugs.py` edits one bug at a time into a copy of the tree, and runs seeds from 1 until one fails.

| Bug | First failing seed | Shows as |
| --- | --- | --- |
| Commit at k+m-1 blocks | 1 | An acknowledgement that is not on k+m disks |
| An early move counts as a commit | 6 | The same |
| A takeover ignores the spare | 191 | A stale answer |
| No fence | 44 | A stale answer |
| No duplicate check at the sink | 13 | Two entries at one position |
| Trim above the watermark | 1 | A trim of entries that DR lacks |
| Unverified rebuild | 527 | Repair never finishes |
| A block acknowledged before its sync | 1 | A log never answers again |
| A restarted holder may say *absent* | 7 | Two entries at one position |
| The uncertain tail is not written again | 2 | An acknowledgement that is not on k+m disks |
| A tail shown below full width is not kept in etcd | 1 | A watermark never moves again |
| Reads prove no ownership | 41 | A stale answer |
| Expiry by the wall clock alone | 1,918 | An expired key comes back |
| A table is finished whatever became of its holders | 232 | A table on a restarted holder |
| Unfinished copies count as garbage | 255 | A log never answers again |

These are for commit 861077b. The seed numbers change with the code.

### The run on 8621e53

It had 12 cores of a busy machine. Each `harbor chaos --seed 7 --seconds 90 --rate 1000` passed: with 200 handoffs under ASan with UBSan, and 180 under TSan.
So did the 26 unit suites under both. The directed simulations ran only under the first. Of seeds 1 to 30,000, four failed:

| Seed | Cause |
| --- | --- |
| 662, 21464, 28499 | The [simulator's own errors](test-changes.md#a-models-review-of-the-changes-from-8c7ad7a). The first was mended before the rest ran. With all three mended, they and seeds 1 to 20,000 pass. |
| 29489 | A takeover gave up on a new directory extent whose holder was late. Repair was not yet there to be told, so the copies were left to the sweep. That takes 60 s on 30 nodes and starts afresh with each owner, and the owner changed every 20 to 40 s. A takeover now keeps them for repair. That seed and seeds 30,001 to 34,000 pass on d6c5113. |

| Planted bug | First failing seed |
| --- | --- |
| `commit-early` | 1 |
| `late-block-counts` | 1 |
| `sealed-with-a-late-holder` | 2 |
| `one-absent-is-enough` | 200 |
| `extra-block-is-rebuilt-as-another` | 28 |
| `spare-is-ignored` | 28 |
| `no-fence` | 12 |
| `no-duplicate-check` | 1 |
| `read-skips-landers` | 7 |
| `revocation-leaves-grant-open` | 1 |
| `lander-frees-what-is-only-shown` | 20 |
| `trim-above-watermark` | 2 |
| `unverified-rebuild` | 275 |
| `acknowledge-before-sync` | 15 |
| `restarted-holder-says-absent` | 649 |
| `marks-are-ignored` | **none** of 12,000 |
| `no-tail-rewrite` | 2 |
| `tail-not-kept-in-etcd` | 958 |
| `no-ownership-proof` | 64 |
| `expiry-by-wall-clock` | 216 |
| `weakened-table` | 192 |
| `drafts-are-garbage` | 71 |

Assertions catch the first two. `LostTail.AMarkInEtcdStopsTheLog` and `PeersRemember.*` fail with `marks-are-ignored`. We did not find out why no seed does, or since when.

### The runs from 8abf69a

A model made them, on 8 cores of a machine at a load of 40 to 340. Every process wrote its sanitizer's reports to a file. RocksDB and the other libraries were not instrumented.
"Mended" is 8abf69a with the fixes for [the exit](bugs/exiting-node-uses-freed-memory.md) and [the rebuild](bugs/lost-extra-holder-blocks-a-rebuild.md).

| Sanitizer | Commit | Run | Result |
| --- | --- | --- | --- |
| ASan with UBSan | 8abf69a | 185 tests of real processes | **Three reports**, all at a process's exit. 183 pass, one is skipped, and one fails. |
| | 8abf69a | Seeds 1 to 400 | No report |
| | Mended | 25 of those tests, from around the time of the reports | No report; all pass |
| | Mended | `harbor chaos --seed 11 --seconds 240 --rate 1000 --patience-seconds 180` | No report; passes, with 595 handoffs |
| TSan | 8abf69a | `harbor chaos --seed 7 --seconds 180 --rate 500 --logs 8 --users 16 --patience-seconds 180` | No report; passes, with 198 handoffs |
| | 8abf69a | The suites `rocks`, `system` and `blocks`; `system` again when mended | No report |
| | Mended | 18 tests of real processes: tables, large values, scripts, expiry and repair | No report. 16 pass, and two fail. |

The failures are the two `test_a_crowd_with_...` of `tests/processes/test_large_values.py`. The log changed its owner under the load, and they do not follow `MOVED`. Both failed so in a second run under ASan too.

The simulator then learned to draw shared failure domains, to strike whole ones, and to move a node to another.

| Seeds | Commit | Result |
| --- | --- | --- |
| 1 to 3,000 | On the way | **2539** showed the stuck rebuild. 2136 was [the simulator's error](test-changes.md#shared-failure-domains-in-the-random-simulator). |
| 1 to 10,000 | 94ecdb2 | All pass |
| 20,001 to 22,500, edited so that all share domains and five times as many use `rs(10,4)` | 6b4a052 | 22046 fails, by our reading through [another error of the simulator](test-changes.md#shared-failure-domains-in-the-random-simulator) |
| 10,001 to 16,000 | 1204d09 | **10211** showed [a heartbeat that was confirmed from too few disks](bugs/torn-heartbeat-is-confirmed-and-shipped.md). |

On 94ecdb2 seeds catch all 26 planted bugs. Two needed teaching:

- `marks-are-ignored` needs a backup that is newer than the log's directory.
- `unverified-rebuild` passed 3,000 seeds. Each rebuilt table is now checked as it is recorded, before a scrub can mend it, and one strike puts rot beside a loss.

`expiry-by-wall-clock` is caught only just within the 3,000 seeds that the script tries.

| Planted bug | First failing seed |
| --- | --- |
| `commit-early` | 1 |
| `quorum-is-k-plus-m` | 7 |
| `late-block-counts` | 2 |
| `sealed-with-a-late-holder` | 14 |
| `narrowed-unchecked` | 87 |
| `one-absent-is-enough` | 223 |
| `extra-block-is-rebuilt-as-another` | 63 |
| `spare-is-ignored` | 151 |
| `no-fence` | 5 |
| `no-duplicate-check` | 11 |
| `read-skips-landers` | 2 |
| `revocation-leaves-grant-open` | 10 |
| `lander-frees-what-is-only-shown` | 15 |
| `trim-above-watermark` | 12 |
| `unverified-rebuild` | 110 |
| `acknowledge-before-sync` | 1 |
| `restarted-holder-says-absent` | 1,235 |
| `marks-are-ignored` | 29 |
| `no-tail-rewrite` | 4 |
| `tail-not-kept-in-etcd` | 129 |
| `no-ownership-proof` | 224 |
| `expiry-by-wall-clock` | 2,880 |
| `weakened-table` | 44 |
| `drafts-are-garbage` | 83 |
| `extras-crowd-a-domain` | 4 |
| `crowded-domain-is-left` | 360 |

On 584656a, 3,000 seeds from 300,000 gave one failure, which was the checker's. In seed 301688 a node lost power after it had rebuilt a table, and was still off when the copy was recorded.
The file was torn, but the node's synced journal held the bytes, with the writer's checksum. The check of a rebuilt copy now waits until its node runs, and that seed passes with the same faults.

| Sanitizer | Commit | Result |
| --- | --- | --- |
| `address,undefined` | 8abf69a | No report from 400 seeds. 185 tests of real processes showed a use of freed memory at a node's exit. With that mended, 25 of them and 240 s of `harbor chaos` give no report. |
| `thread` | 8abf69a | No report from three unit suites or 180 s of `harbor chaos`, nor, with that fix, from 18 tests of real processes |

### The runs from 02a9bb0

| Seeds | Commit | Result |
| --- | --- | --- |
| 6,000 from 1,000,000 | 02a9bb0 | All pass |
| 1 to 10,000 | 02a9bb0 | **6916** showed [narrowing that crowded a domain](bugs/narrowing-crowds-a-domain.md). 2169 was [the simulator's error](bugs/simulator-took-a-withheld-entry-for-shown.md). |
| 20,000 from 2,000,000 | 932d426 | Three fail. 2019390 was a flaw in that last fix, and now passes. |
| 3,000 from 4,000,000 | With that mended | All pass |

The other two still fail, and their stories were left as they are:

- In 2003789, clients write 286 kB a second behind a limit of 64 KiB, and the story waits for the standby to catch up.
- In 2007913, three of four disks go back to a backup, on a site with no peer. Only heartbeats are lost, which etcd does not mark, so their positions are used again.
  That is past the tolerance, and is the [loss with no trace](../docs/concepts/guarantees.md#not-promised). The story demands more.

On f9585e6 seeds catch all 26 planted bugs, the last by seed 1095.

On 932d426, a checker written by another model judged 150 of the 154 promises from outside, on real processes under faults. 148 held.
One check expects a script's cursor to be retired, which [it no longer is](bugs/rerun-script-loses-its-cursor.md). `HarborDiskFull` did not fire once on a very busy machine, and did in a second run. That was not traced.

## On two cores

ef40d57 ran under `taskset`, with the C++ tests on one pair of cores and the Python tests on another. Other programs shared those cores, at a load of up to 550 on 32.

| Tests | Minutes | Result |
| --- | --- | --- |
| C++, with the simulations | 13 | All 28 suites passed. |
| Python | 61 | 432 passed, 3 failed as expected, and 4 failed. |
| 141 of those again | 30 | 137 passed, 3 failed as expected, and 1 failed. |

Every test passed at least once, but no whole run was green. Both `test_a_crowd_with_...` passed twice.

- Three failures were the runner's mistakes: two tests of packages had only a partial copy of the build, and one test's folder was deleted under it.
- The audit's `rejoin` got no answer from etcd in time, while a site of 600 to 1,000 nodes ran on the same machine.
- In the second run, `test_dr_holds_incompressible_data_once_...` found 1.777 times the data after a checkpoint. That fits one log of four left untrimmed.
  A log waits only 3 s for the others to pass its checkpoint, and four smaller runs showed waits of up to 1.8 s. It did not repeat, so that cause is a guess.

## The takeover model

| `testkit/model/check.py` | States | Result |
| --- | --- | --- |
| `K=1 M=2 APPENDS=3` | 852,830 | holds |
| `K=2 M=2 APPENDS=3` | 4,355,575 | holds |
| `K=1 M=2 S=1 RECOVERERS=1` | 2,008,526 | holds |
| `K=1 M=1 S=2 RECOVERERS=1` | 512,412 | holds |
| `K=1 M=1 APPENDS=1 SPARE` | 1,475,124 | holds |
| `K=1 M=1 APPENDS=2 RECOVERERS=1 SPARE` | 3,849,422 | holds |

## The runs at 31852918

A model ran 10,000 seeds from 1,000,001, at idle priority on a busy machine. Five failed, and none showed a loss or a wrong answer.

- **1003894 and 1007429: `rejoin` never ends.** Before finalizing, a second reseed is refused while the copy from before the first is kept. The refusal names the way on, which the simulated operator did not take. It does now, and both pass.
  In the first, the refusal came after the site had stopped taking entries, since its seed ended between two checks.
- **1003497, 1004083 and 1008386: out of real time.** Each passes alone. They have 40 to 80 logs, whose watermarks and trims the story awaits one by one.
  A seed's limit of 120 s now counts CPU time, so waiting for a core fails none. The last took 260 s of CPU on that machine, and would still exceed it.

Then 11,000 more seeds passed, on three commits up to eaf30067. Of the other suites' new stories, only `ConfirmingStories` 70141 failed. It demanded a command of a site that a dead machine had left below full width, and now replaces that machine.

## The last 20,000 seeds of 0.4.1

They begin at 2,000,001, and three failed. A model traced those, and mended none.

- **2009340: [three copies in one rack](bugs/rebuild-misses-a-change-of-domain.md).** A holder is carried to the other rack. An owner whose view is older than that rebuilds a copy there too, so for 2.2 s all copies are in one rack. Repair then spreads them again.
  A move just after the rebuild would have done the same. The monitor excuses a holder that has moved, but not the extent that is left once that holder is dropped.
- **2010059: no log opens.** A machine dies for good before the cluster is founded, and the new nodes [wait for it](bugs/founder-goes-on-beside-a-silent-node.md). The simulated operator does not take it out of their files.
- **2010395: out of CPU time.** Like 1008386, it has 80 logs. It passes with no limit.

## The checks of the release 0.4.1

Models ran these once each, on a busy machine. Only restores to a time and `settle-outage` changed after 17512a4a, and no code of the program after 40f1a583.

| What | Commit | Result |
| --- | --- | --- |
| `make demo` from a fresh clone, and the same story with the installed Debian package | 40f1a583 | Both pass, with 555,000 writes each. |
| A tester's checked records: upgrades from the real 0.4.0 on `rs(10,4)` and `3x`, a pair with TLS and three etcd members, and four sites with wrong clocks and full disks | 40f1a583 | All four pass. They include power cuts, backups and replays. |
| The first testers' checked record on `rs(10,4)`, ending in a healing and in a promotion | 40f1a583 | No violation |
| The first testers' 213 scripts | 17512a4a | 203 pass as they are. Seven pass at 40f1a583 with a mended set-up or Redis 8.8. Two need Redis 8.12. One can no longer make a seed's flush fail, and so judges nothing. |
| `harbor chaos --seed 7 --seconds 90 --rate 300` under TSan, and under ASan with UBSan | c54da813 | Both pass, with no report. |
| 400 + 200 nodes with 4,096 logs | 73046d4d | They started in 168 s, and restarted in 202 s. |

Earlier, at 932d426, ASan had no report from 300 seeds or 35 tests of real processes, and TSan none from 11 such tests.

## The runs at 76f82c4

A model ran seeds 10,001 to 15,000, which nobody had tried on that build. Two failed.

- **14663: a stale answer.** Most of DR's disks go back to a backup, just after a heartbeat that no mark covered yet. The primary's log is handed on twice before DR's opens, and an heir does not know its predecessor's watermark.
  So no witness is left, and DR's log opens two entries short. This is the lost tail that [the guarantees](../docs/concepts/guarantees.md) exclude, but the story does not excuse it.
  A later trace confirmed that. Both entries came before any client started, so no key was lost. They were only in a stream, whose one true holder was off during its takeover.
- **13889: "not sealed with k+m whole copies".** The extent was sealed at 2 s, a node's disk was wiped at 4.5 s, and the monitor complained at 8.5 s. It was [a real bug](bugs/scrub-passes-unsynced-bytes.md), and was fixed later.

A recorder of clients, written by a model that wrote none of the server, found no violation in six runs of 45 s of faults on that build, with confirming users among the clients.
