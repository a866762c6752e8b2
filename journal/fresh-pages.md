# Commits that wait behind a table

**Problem.** At 50,000 writes a second, lag p99 was 51 to 62 ms against a target of 60, in runs that ended before the first compaction. On
8-core virtual machines, runs of 125 s gave 81 to 92 ms, with a spike every few seconds.

**How we knew the cause.** The spikes stayed with the data in memory, while a probe beside the pair never slept more than 8 ms too long. So they
were neither the disk nor a paused machine. Commit 1be4f2a interrupts any turn of the loop that lasts 4 ms, and prints its stack (`HB_TRACE=1`).

| The loop was in, over three runs of 60 s | Times | In all, ms | Longest |
| --- | ---: | ---: | ---: |
| Copying a table's piece, to cut, pack or unpack it | 223 | 3,235 | 62 |
| `send` | 268 | 1,291 | 21 |
| Waking another thread, which then took its core | 147 | 891 | 30 |
| Growing a write buffer's index | 13 | 241 | 93 |

A table went out in steps of 100 ms, which at this rate is 7 MB, coded to 10 and copied twice in one turn. Freed pages went back to the system after 1 s,
and flushes come every 5, so each copy was to fresh pages. A host that backs memory lazily makes those very slow.

## Options

On the quiet machine of [0.1.0's results](results-one-machine.md): `trial/turns 50000 64 SWITCHES...` at 1be4f2a, three times in rotation.

| | Worst lag p99; max, ms | Write p99; p99.9, ms | CPU µs | Largest node, MiB |
| --- | --- | --- | --- | --- |
| As before | 52, 50, 53; 67, 65, 113 | 5.4, 5.2, 5.7; 9.9, 8.5, 17.7 | 48, 45, 48 | 421, 406, 424 |
| **Steps of 10 ms, and pages kept for 30 s** (`HB_PARTS=10 HB_KEEP=30000`) | 49, 51, 49; 58, 81, 64 | 4.4, 4.4, 4.4; 7.6, 7.9, 7.5 | 47, 48, 47 | 465, 421, 460 |
| And `SCHED_BATCH` for tables, with turns of 300 µs for the rest (`HB_POLICY=3 HB_SLICE=300`) | 51, 50, 52; 66, 83, 62 | 4.7, 4.2, 4.2; 7.7, 7.1, 7.2 | 50, 49, 47 | 445, 431, 444 |

**Chosen:** the second. Scheduling adds nothing. Apart, on a shared machine with the data in memory, two runs each gave a write p99.9 of 13.6 and 7.6 ms before,
9.5 and 13.2 with kept pages, and 6.1 and 6.0 with short steps. So the steps help latency, and the pages help CPU, below.

A step is never below 160 KiB a holder unless 100 ms yields less, so a log at Tidewater's rate makes the same syncs on DR as before, and four times as many for its tables on the primary. It also covers the time
that the last one took, or slow holders could not keep the pace. **The price** is up to a tenth more resident memory, which is given back near the limit.

**What failed.** The 8-core machines could not rank these: the median write varied from 1.2 to 9 ms with the host's load. There, five runs of 35 s gave a lag p99 of
56 to 83 ms before, and 58 to 87 after. The first tracer printed from its signal handler, and twice an owner hung until it was replaced; we take that to be
a deadlock in the allocator, since no untraced run did so.

**Not built:** sending a block without copying it. With short steps, a turn copies 2 MB.

## CPU at the top rate

Four pairs ran at once on the same cores, at 170,000 a second for 50 s, with the data in memory. One run each, so 2% is noise.

| Option | CPU µs per write | The default beside it | |
| --- | ---: | ---: | --- |
| ThinLTO | 14.2; 20.2 with two pairs | 14.0; 20.4 | No gain |
| And RocksDB linked statically | 14.1 | 14.0 | No gain |
| zstd 1.5.7 for 1.5.4 | 14.0 | 14.5 | 3%, for a library from outside the system |
| Pages kept for 30 s | 14.2 | 14.0 | It fell behind in this run |
| **And short steps** | 13.8 | 14.5 | |
| Kept pages, all huge (`thp:always`) | 13.7; 20.1 with two pairs | 14.5; 21.3 | No better than the row above |

Valkey's 6 to 7 µs is out of reach by such steps. Before its first compaction, a saturated pair already takes 7.3 to 8.2.

## The result

Alternating runs on the quiet machine. The later build has [one arena](one-arena.md) too.

| | 861077b | 0d883a8 |
| --- | --- | --- |
| Top rate, thousands a second | 447, 462, 455 | 494, 466, 487 |
| CPU in that run, µs | 13.7, 12.8, 12.7 | 12.5, 12.9, 12.5 |
| Write p99 at 5,000 a second, ms | 2.9, 2.8, 3.1, 3.1, 2.8, 2.9 | 2.7, 2.8, 2.8, 2.8, 2.9, 2.7 |
| The same on another machine, nine runs; the later build is e4d9b6e | 2.46 to 2.82 | 2.46 to 2.88 |

So a quiet log's write latency did not change, as expected: it writes no table in such a run.

**Wrong guess:** that compaction would be what broke the lag target. On a quiet machine the old build met it with compaction running too.
