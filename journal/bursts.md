# Bursts

**Problem.** At full size, a fill of 655 MB/s over an uncapped link left logs 4 to 11 s behind. That is only 1.6 MB/s for each log.

**How we knew.** At small size the stages showed it: with values of 1 MB, `ship_wait` was 915 ms while `sink_trip` was 120 and DR's `commit` 28. Entries waited
at the source, though nothing after it was full. The [window](shipping-window.md) took all delay for a queue on the link. Slow commits at the sink shrank it towards 128 KiB
a round trip, which is under 1.6 MB/s from 80 ms on, just when larger commits were the cure. We infer that this was the cause at full size; it was not run there again.

| Option | Verdict |
| --- | --- |
| More slack | Lets every full link queue that much. Not built. |
| Subtract all the time that a batch spends at the sink | A sink that is really full would then hold a whole window of every log. Not built. |
| **Subtract the time from when the batch has a place in a commit** | The window grows until commits are full. A wait before that is a queue, shrinks it, and shows as `sink_wait`. |
| **A ceiling of 32 MiB, for 8,** while the window is used | One log had been held to about 80 MB/s. |

`harbor bench --rate 0` for 8 s, on 3 + 16 nodes sharing five cores of a busy machine. One run each, unless two are given.

| Worst log's lag at p99, ms | Before | Receipts tell the commit's time | And 32 MiB |
| --- | ---: | ---: | ---: |
| 3 logs, values of 4 kB | 340 | 270 | |
| 3 logs, 1 MB | 1,933 | 385 | |
| 3 logs, 8 MB | 377 | 324 | |
| 1 log, 4 kB, at about 55 MB/s | | 360; 401 | 332 |
| The same, at about 70 MB/s | | 1,212 | 256 |
| Simulated: 4 MB/s, and DR's appends 50 ms late; the maximum | 1,813 | under 500 | |

The rate follows the CPU that was left, and was up to a fifth lower in the second column. A standby with less CPU than its primary's burst needs still falls behind.

**Wrong guess:** that reading a backlog from the holders was the limit. After a cut of 2 s, a log of 37 MB/s lagged no more than 2.2 s, and caught up.

## The sink's pace

A sink asked for batches three commits apart, and up to 40 ms. A study found that this triples a commit which the trailer has doubled.
Two logs at 160,000 writes a second, on a busy machine, three runs each in turns. The machine was busier for the last two rows.

| Pace | Worst lag p50, ms | p99 | The standby's µs a write |
| --- | --- | --- | --- |
| As it was | 58 to 64 | 94 to 127 | 9.6 to 10.7 |
| One commit apart | 49 to 52 | 64 to 67 | 18.3 to 19.2 |
| As it was | 80 to 92 | 158 to 1,147 | 7.6 to 8.1 |
| **Three apart, and up to 15 ms** | 60 to 63 | 100 to 121 | 9.9 to 10.7 |

That does not cure overload. Offered twice their peak of about 2 million a second, 20 + 40 nodes lagged 6.7 s on one disk before this change, with syncs of up to 2 s. After it they lagged 4.9 s with the data in memory.
In that run no stage of shipping took over 500 ms at p99, and loops were at most 20 ms late, so letting shipping go first on a loop was not built. Where the rest goes was not found.
