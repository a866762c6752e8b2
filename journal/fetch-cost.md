# What a fetch costs

**Problem.** With a tenth of the requests payments, a primary's write cost 83 µs, against 38 when all were blind, and one log took 88,000 to 173,000 a second.
A `SET` must drop a hash under its key. So once a log had any hash, every `SET` went to a thread to look for one, and the batch then ran on another.

**Method.** One log on 4 + 16 nodes, loaded by `harbor bench --txn-percent 10` for 5 s, on a machine with a load of 20 to 50. Like runs differ by a fifth, and top rates by more, so compare only within a row.
Each figure is one run, and the old build ran just before the new one. The first step comes from [the work after 0.2.0](after-0.2.0.md), which timed its parts as shares of a profile.

| Step | Its parts | By itself |
| --- | --- | --- |
| Rule rows out on the loop (c37f973) | Unapplied entries are indexed by a write buffer, not an ordered map: running jobs went from 8.2% to 4.3%. Filters in memory, kept by kind of row with hashes first, settle absent rows: fetching went from 16.7% to 13.0%. A light group is fetched on the loop: 95 and 89 µs became 78 and 77. | At 50,000 a second, the primary's 27.1 µs became 19.4, and write p50 went from 9.5 to 4.2 ms. The top rate went from 50,000 to 134,000. |
| Shorten the serial stage (be183f2) | Fetched rows lie in a flat table. Headers have their own index in a write buffer. A run of `SET`s is not indexed for a look at a header. | With 16,000 in flight, 268,000 a second became 412,000. The log's turn went from 3.5 to 2.0 µs a request. That build had [the cheaper runtime](quiet-logs.md) too, which the turn does not use. |
| Let connections rest beside jobs that read (611a280) | A lone job whose rows are in memory is ready at once. Beside real fetches, connections are read a quarter of a tick early. | Both builds at once, 4 nodes at 20,000 a second: 54.2 and 52.8 µs became 49.4 and 47.6. With 40 logs, 97 and 90 became 89 and 86. Write p50 did not change. |

**Together with shared commits** (506bd8d against 88abfbe, in turns, at a load of 40 to 80):

| | Before | After |
| --- | --- | --- |
| The top mixed rate, thousands a second; the aim is 350 | 96, 140, 130 | 397, 295, 293 |
| The primary's µs a request there | 25, 23, 23 | 13, 13, 11 |
| `bench/depth.py payments` on 6 million keys in 128 MiB, thousands a second | 13.1, 11.4 | 20.2, 20.7 |
| Its peak of memory, MiB | 121, 120 | 120, 121 |
| The same on 2 million keys in 64 MiB, thousands a second | 21.0 | 20.6 |

**Wrong guesses.**

- That the probes were the cost. A burst of 25 requests with 2.5 payments woke threads 3.8 times and the loop 3.5 times more than a blind one, each time on cold caches.
- That asking the filters again in the log's turn is cheaper than keeping their answer. It spared two allocations, but took over a third of the turn, since the fetch had run on another core. The flat table keeps the answer without allocating.

**Checked against later fixes.** A round of a fetch still stops at 4 MiB of row keys. A large row, or one under a range delete, is never read on the loop. The snapshot that guards unsure keys rules nothing out.
The filters' word is only a hint that no fetch is needed: the turn looks again beneath the pending entries, so a hash that came in between is still dropped.

**A `SET` that never looks** was thought through again. A live string could hide a hash, if `DEL`, `EXPIRE` and `SCAN` looked for both. But nothing would free the hidden hash, and readers of the log
would not learn that it went. Where the filters of hashes outgrow memory, a `SET` still reads a line from the local cache for each old run.

**Left.** At the top rate, fetching takes twice the turn's CPU, but on several threads. Most of it is misses of the CPU's cache in write buffers and filters.
