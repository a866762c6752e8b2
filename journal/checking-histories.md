# Checking histories from real processes

**Problem.** `harbor chaos` must decide linearizability for runs in which thousands of writes have no reply.

**Options.** A search over orders grows exponentially with the writes whose outcome is unknown, since each stays open
for ever. Taking the order from `HARBOR.LOG` would trust the server under test, and would forbid trimming. So the
workload reveals the order instead: an `INCR` or `APPEND` returns the version that it made, and registers get values
that are all different. Each check is then a sort. A unit test compares the counter and register checks with an
exhaustive search on 100,000 small random histories.

**Does it see anything?** Four bugs from `testkit/plant_bugs.py` were built into the server, each for one run of 60 s
with seed 1, on a shared machine.

| Planted bug | Result |
| --- | --- |
| Trim above the watermark | Caught in the first round. |
| No duplicate check at the sink | Caught in the third round. |
| No proof of ownership before a read | Missed, then caught in the first round after the change below. |
| No fence | Missed both times. The simulator catches it. |

The guess was that clients which sometimes pick a random node would meet a paused former owner often enough. They
did not. Now some clients wait for a handoff, write through the new owner, and at once call the former one over a
connection that it had already accepted.

The first long run also showed that clients pile up behind paused nodes: 5,082 handoffs came with only 66,000
recorded writes. A client now leaves a silent node alone for half a second.

**What it found.** Nodes aborted inside RocksDB 7.8, twice in three runs. When it ingests a table it reads the first
and the last block and checks neither result, and here those reads cross the network and fail when a log closes. With
failures injected into bare RocksDB, losing the last block gave the same abort, and losing the first made it accept
the table and then find none of its keys. The simulator cannot see this, since it replaces RocksDB.

**Runs**, all on a shared machine at a load of 50 to 190 on 32 cores.

| Build | Options | Handoffs | Result |
| --- | --- | --- | --- |
| Before the role verbs and the clients that call former owners | `--seed 3 --logs 128`, with no `verify` | 5,082 | Passed. |
| `dcfa4b3`, ASan and UBSan | `--seed 8 --seconds 120`, all faults | 277 | Passed. |
| `dcfa4b3`, TSan | `--seed 6 --seconds 180 --logs 8`, all faults | 235 | Passed. |
| `dcfa4b3` | `--seed 7 --logs 256`, all faults | 884 | No wrong answer, but a repair did not finish in time. |
| Before the change below | The same, stopped after 400 s | 1,012 | No violation, but 76,700 moves off slow holders. |
| `5f6537b` | The same | 5,097 | Passed. |

In the failed run logs kept leaving holders as slow, 21,600 times in the 84 s after one healing, and most recorded
writes timed out. Each such move creates files on every holder, so the moves may be causing each other.
Since 56db6b7 a writer waits longer while more than m live nodes are suspects. The last run made 96,000
such moves, a quarter as many for each handoff, which is still a lot. The machine's load differed too.

**ThreadSanitizer.** Debian's RocksDB is not instrumented, so its own `memcmp` calls are reported. Suppressing calls
from that library also hides its mutexes, and gave false races in our file system. `ignore_noninstrumented_modules`
keeps the mutexes.

## The audit of 0.2.0

A model that wrote none of the server did this check. It found no violation.

**What the audit lacked.** It ran no script, never deleted, and read old keys only at the end, so it hardly met the lookup
that bypasses RocksDB. Now three writes in ten are scripts, each write deletes a key and a field, and each read asks for two
old items. The new checks `scripts` and `deletes` were tried on planted histories, not on planted bugs in the server.

**Separate machines**, at 8621e53: 18 for DR, 5 for the primary and one for clients, most with 2 cores. The link took
40 ms. There were 8 logs and 16,000 writes a second, with the rounds' settings. All of this came in eight minutes:

| Fault | Detail |
| --- | --- |
| Upgrade | From a12d0b9, under load, with the files that it had written |
| Power of whole sites | 10 cuts, 3 of them of both sites. One came as DR recovered, two left four DR nodes off, one followed a handoff on a link of 400 ms, and one came with the link cut. |
| Power of some nodes | Six DR nodes, twice; three primary nodes, and two. Three other nodes stuttered during two of these cuts. |
| Clocks | Five an hour ahead and two 2 minutes behind; then all of the primary's an hour ahead for 40 s |
| Identity | Two nodes of each site swapped machines. Three got another cluster's disk, and one a neighbour's folder. On each site a twin ran from a copied folder. |
| Disaster | Two primary nodes were cut off from DR, both sites lost power, and four DR disks were wiped. Then `promote`, and `rejoin` with 14 nodes. |

| Record | Exchanges | The audit's writes: done, refused, unknown | The load's writes read back |
| --- | ---: | --- | ---: |
| Until the disaster | 99,105 | 13,225; 3,808; 41 | 5,363,616, on both sites |
| The disaster | 26,257 | 4,495; 1,053; 5 | 378,016, on DR |

Every check held, and `verify` found the sites the same. The promotion dropped 793 of the audit's writes, none of them
claimed, and `rejoin` exported each once. `scan` was observed only 16 times and `expiry` 357 times. Four processes ended by
themselves, each with its reason: two had another node's folder, and two had a twin.

An earlier run at 00022a1 had five cuts, clock jumps and a promotion. It found no violation either, but its second record
failed with `scan` unobserved, and the load was not read back after its promotion.

**Not shown.** These power cuts keep direct writes, so a journal without `O_DSYNC` would pass. The flag was seen on the open
file. No cut was aimed at a handoff's or a probe's few milliseconds, and no site started with most of its clocks wrong.

**Rounds**, two at a time on 7 cores each, on a shared machine at a load of up to 95.

| Commit | Rounds | Result |
| --- | --- | --- |
| 8621e53 | All 16, with 454,000 exchanges | 15 passed. `slow-disks` failed with `no-early-trim` unobserved, so its `verify`, `scrub` and read-back of the load did not run. It was not repeated. |
| b523f57 | `blackout`, `disaster`, `processes`, `slow-machines`, `switchover`, `whole-sites` | Passed. |
| d6c5113 | `blackout`, `disaster`, `busy-log`, `slow-machines` | Passed. |

`busy-log` passed only after a change. It waits for a merge that several threads share, and looked for them in RocksDB's low
pool, but level 0 now merges in the high one. So it injected nothing, and was stopped after eight minutes. By then its one
log took 8,800 of the 20,000 writes a second, and DR was 2 minutes behind. It now looks in the high pool, and ran once more,
on 14 cores. No other model has checked that change.

## The rounds after the fixes of 0.3.0

A model ran all 16 rounds on 8abf69a, once each, and changed no round or check. All passed, with no violation in 507,000 exchanges.
They ran one at a time on 8 cores, which other work used too. The load is the peak on the machine's 32 cores.

| Round | Seconds | Exchanges | Load |
| --- | ---: | ---: | ---: |
| `disaster` | 135 | 20,173 | 101 |
| `whole-sites` | 183 | 22,188 | 185 |
| `lost-disks` | 651 | 74,976 | 300 |
| `blackout` | 266 | 58,142 | 104 |
| `consistent` | 121 | 22,261 | 72 |
| `promote-back` | 261 | 11,788 | 130 |
| `processes` | 247 | 36,110 | 170 |
| `switchover` | 87 | 12,581 | 135 |
| `full-disks` | 217 | 39,688 | 107 |
| `large-values` | 523 | 36,866 | 139 |
| `cold-reads` | 182 | 15,668 | 112 |
| `partitions` | 257 | 42,471 | 70 |
| `slow-disks` | 270 | 49,477 | 65 |
| `slow-machines` | 141 | 22,228 | 57 |
| `mixed-pipelines` | 121 | 7,691 | 52 |
| `busy-log` | 434 | 34,439 | 60 |

| Later run | Rounds | Result |
| --- | --- | --- |
| 8abf69a | `large-values`, with a debugger that paused stalled owners | Passed. |
| 6b4a052 | The same, and `whole-sites` | Passed. |
| f1ffbac | `full-disks`, `large-values` | Passed. |

**Thin.** `busy-log` took 6,300 of its 20,000 writes a second, and finished one scan, in 193 s. `whole-sites` and `lost-disks` finished two each.

**A stall that no check sees.** In the first `large-values`, a primary's log committed nothing for 19 s, with all of that site's nodes up.
The round then cut its owner's power. The owner had reported the stall, and DR's watermark was at the log's end throughout.

The debugger sampled nine stalls of over 3 s, and five gave usable stacks. In four a flush was writing tables, and in one it waited for a merge.
A large commit holds back its log until it is applied, and that needs the room that a flush makes. So these are the [waits of large values](large-values.md#is-the-line-fair)
on busy cores. That is likely true of the 19 s as well, since that round cuts the power as a flush starts, but no stack shows it. Nothing was changed.

**Older faults.** Fifteen scripts that had shown earlier faults on real processes ran on 8abf69a too. Thirteen passed as they were. Two were outdated:

| Fault | What had changed | With the script adapted |
| --- | --- | --- |
| A deposed primary ships dropped writes again | The set-up failed, since `peer add --no-wait` exits 1 after adding a fork. | None of 80 writes came back. |
| Two primaries mix a standby | It passed without a race, since an emptied standby gets nothing before `peer add`. | Both ran that at once, four times, and all 16 logs followed one primary each time. Yet both were told that they ship to it. |
