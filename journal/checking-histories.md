# Checking histories from real processes

**Problem.** `harbor chaos` must decide linearizability for runs in which thousands of writes have no reply.

**Options.** A search over orders grows exponentially with the writes whose outcome is unknown, since each stays open
for ever. Taking the order from `HARBOR.LOG` would trust the server under test, and would forbid trimming. So the
workload reveals the order instead: an `INCR` or `APPEND` returns the version that it made, and registers get values
that are all different. Each check is then a sort. A unit test compares the counter and register checks with an
exhaustive search on 100,000 small random histories.

**Does it see anything?** Four bugs from `testing/plant_bugs.py` were built into the server, each for one run of 60 s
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
