# When to leave a slow holder

**Problem.** A commit waits for every holder, so one stalled node stops the log for `log.slow_holder`. Leaving too soon
costs a new extent and a directory edit for each log, just when the cluster is busy.

**False alarms,** with nothing stalled and 16 logs unpaced: `bench/tradeoffs.py holders` at commit c556635.
One run of 3 s each, with 4 + 18 nodes on 12 cores of an idle 32-core machine, sharing one disk. One log alone raised no alarm at any setting.

| Setting | Extents left | Writes a second | Write p99 ms |
| --- | ---: | ---: | ---: |
| 10 ms | 149 | 1,096,000 | 283 |
| 100 ms | 0 | 1,150,000 | 193 |
| 300 ms | 0 | 1,161,000 | 186 |

**Stalls.** The longest write at 5,000 a second, with one of 4 primary nodes stopped for 1 s; three tries on a shared machine.

| Setting | Each extent waits in full (before c12076b) | A known suspect gets a tenth of the wait |
| --- | --- | --- |
| 300 ms | 618, 622, 622 ms | 305, 345, 401 ms |
| 100 ms | not run | 148, 208, 238 ms |
| 30 ms | not run | 64, 71, 309 ms |

**Wrong guess.** That a stall costs the setting once. The spare extent and the directory often share the stalled
holder, and each waited for it again.

**Chosen:** 300 ms. 100 ms was as quiet here, but 256 logs on one overloaded disk raised storms of alarms even at 300.

**Open.** When two of four nodes stalled one after the other, for 600 ms each, writes waited the whole stall at every
setting. Both are suspects for 5 s, and placement does not prefer the one that has recovered; that is the likely cause.
