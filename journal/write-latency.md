# Where the slowest writes wait

**Problem.** At 5,000 writes a second, write p99 was 3.1 to 3.3 ms against a target of 3. [An earlier search](cpu-per-commit.md) tried
settings blindly, and found nothing.

## The trace

Commit 31d3c96 stamps each stage of every write, in the client and on all nodes. `trial/light A=1` there prints the rows below, and its
first argument sets the switches named further down. One run of 8 s, on the quiet machine of [0.1.0's results](results-one-machine.md).

| Stage, µs | A median write | A write at p99 | The same, with replies first |
| --- | ---: | ---: | ---: |
| The client wakes, and its request reaches the log | 167 | 285 | 302 |
| Waiting for the next commit to start | 538 | 1,016 | 1,052 |
| Running and compressing the batch | 30 | 71 | 60 |
| Reaching the slowest holder | 157 | 301 | 255 |
| To its disk thread, and back | 108 | 259 | 227 |
| Writing and syncing its journal | 383 | 767 | 837 |
| Its answer reaches the owner | 84 | 193 | 135 |
| The reply reaches the client | 101 | **378** | **188** |
| All | 1,572 | 3,274 | 3,059 |

A write at p99 just misses one commit, and then has a slow one. Seven in ten of them meet DR's 14 syncs, on the disk and cores that the
sites share here; one in seven median writes does. This machine's ext4 has no journal, so `fdatasync` also writes the inode whenever its time
has changed, which a counter showed for up to a quarter of the syncs.

The last stage was our own doing. When a commit outlasted the commit interval, the owner started the next one at once, and the replies waited
while it did. That is why a shorter interval had gained nothing: it moved time from the second row to the last.

## Options

Write p99 in ms, and CPU in µs a write, from three alternating runs of 8 s with the stamps on.

| Option | Write p99 | CPU | |
| --- | --- | --- | --- |
| As before | 3.26, 3.10, 3.20 | 296, 284, 289 | |
| **Replies go before the next commit** (`HB_REPLY=1`) | 3.07, 3.04, 3.10 | 294, 288, 292 | |
| And the owner sends to holders before its own sync (`HB_SENDS=1`) | 3.10, 3.07, 3.17 | 296, 301, 309 | Its own copy becomes the slowest |
| And holders sync on their loop (`HB_INLINE=1`) | 2.78, 3.07, 3.07 | 258, 255, 262 | A stalled disk would stop the node |
| Direct I/O for the journal (`HB_DIRECT=1`); two runs of 6 s | 3.01, 3.07 | 291, 295 | Beside 3.14 and 2.88, at 269 and 283 |
| Scheduler turns of 100 µs (`HB_SLICE=100`) | 3.30, 3.30, 3.52 | 281, 279, 316 | Beside 3.33, 3.20 and 3.65 |

Syncing on the loop shows the most that a loop which changes threads could win: an eighth of the CPU, and little latency. We did not build one.

With replies first, we tried the interval again. Three runs could not rank these settings: 0.6 ms gave 2.6 to 3.5. So three pairs stayed up, and
took 2 s of load in turn, 30 times each, with no stamps. The host was busy for a few of them.

| `log.commit_interval` | Write p99, median | Least; most | Runs within 3 ms |
| --- | ---: | --- | ---: |
| 1 ms | 3.09 | 2.69; 14.7 | 8 |
| **800 µs** | 2.93 | 2.66; 3.52 | 19 |
| 600 µs | 2.98 | 2.69; 22.3 | 16 |

**Chosen:** replies first, and 800 µs. A commit takes about 700 µs here, so less does not help. Replies go first only for up to 16 jobs, since the disks
would idle through more. That bound is reasoned, not tuned. Clients that await each reply showed no clear change, below.

The result, in alternating runs; c5c346c has other changes too. The host was busy for the third runs of the last three rows.

| | 81ccb11 | c5c346c |
| --- | --- | --- |
| Write p99 at 5,000 a second, 12 s | 3.20, 3.07, 3.01 | 2.75, 3.07, 2.85 |
| CPU in that run | 285, 268, 277 | 303, 301, 273 |
| Writes a second of 1 client that awaits each reply, 2 s | 1,194, 923, 675 | 1,092, 1,228, 536 |
| Of 12 | 7,521, 7,822, 3,419 | 7,652, 7,392, 4,791 |
| Of 200 | 54,694, 48,333, 28,943 | 45,854, 49,040, 31,776 |

**The price** is 4 to 8% more CPU at this rate, for up to a quarter more commits on the primary, where disks are fast. On [capped disks](sync-spacing.md), 600 µs and 1 ms gave a p99
of 5.2 to 6.0 and of 5.0 to 8.6 ms, with the same operations a second.

**Not built: two commits in flight.** It would shorten the second row. But a holder's journal has one sync in flight, so a write would still wait for two,
and only the trips between nodes would overlap: about 0.5 ms, by the table above. Takeover's rule that any block proves the stripe before it would have to go.

## A quiet log's lag

It is [8 ms above the baseline's](baseline.md). Of its 57 ms, 40 are the link and 15 are `mirror.batch_interval`, so there is no waste to remove.

| `mirror.batch_interval` | Worst lag p99, ms | CPU | 15 ms, beside it |
| --- | --- | --- | --- |
| 12 ms | 54, 55, 54 | 295, 337, 311 | 57, 58, 57 at 299, 288, 331 |
| 9 ms; two more runs met a busy host | 52, 52 | 366, 351 | 58, 58 at 313, 334 |

It stays at 15 ms, which meets the target of 60. Each millisecond costs 1 to 2% of a quiet log's CPU, and 9 ms means two thirds more syncs on every DR disk.

## CPU that we did not win

On a shared machine, an idle pair used a quarter of the CPU of one that took 5,000 writes a second. Half of that was the six etcd members, which each
wake 500 times a second with no requests. Fewer Go threads, a slower heartbeat and a longer batch interval did not lower their CPU.

At the top rate, a profile is flat: zstd 22%, RocksDB 12%, copying 8% over a dozen places, and no function of Harbor's above 2.4%.

## A regression that was not one

The first figures after these changes looked worse than earlier ones: 16 and 20 µs a write at the top rate against 13.5, and one lag of 62 ms.
They had not run beside the old build. Taking turns on a quiet machine, with runs of 32 s and of 16 s:

| | 81ccb11 | d64c15e |
| --- | --- | --- |
| Top rate, thousands a second | 477, 498, 483 | 474, 489, 442 |
| CPU in that run, µs | 13.2, 12.3, 13.0 | 13.2, 12.8, 13.3 |
| Worst log's lag at 50,000 a second, p99 ms | 52, 52, 57 | 52, 52, 56 |
| CPU in that run | 46.1, 41.5, 45.9 | 47.1, 42.0, 48.5 |

So the cost is about 2% of CPU, and perhaps of the top rate.
