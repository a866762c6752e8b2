# Tiers, not levels

**Problem.** A log 3.5 days old compacted 373 bytes for each write, and writers stopped for 28 to 46 s when compaction fell behind.

Harbor now picks the merges (8c0f6f2): runs of like size together, one slice of keys at a time, and all runs once samples show that a fifth is dead. A merge ratio below 1 gives levels, so both
layouts are one mechanism. By `engine_bench` with scaled buffers, one run each on a busy machine:

| Layout | Bytes compacted a write | Tables, in times the live data |
| --- | ---: | ---: |
| RocksDB's levels, release 0.1.0 | 373 | |
| Tiers, first form, at two merge ratios | 262; 261 | 1.15 at the second |
| **With larger slices, and levels kept free for new runs** | 228 | 1.12 |

That missed the aim of 190. Levels of our own were only modelled: they try half as many runs in a lookup, and rewrite about three times as much.

**What failed.** Raising the ratio did not cut the rewriting. Runs that arrived during a sweep crept up to level 1, where every merge of level 0 rewrote them (725bb74).

A limit on intake now falls step by step as flushes or merges lag. The longest write in a fill of 30 million keys was 773 ms. A current RocksDB was not tried again; it had saved 11 to 13%.

## Cuts that creep

Those runs' options were not recorded. `engine_bench --buffer 1MiB --writes 23600000` is 3.5 days at 1:64, and gives 380 for release 0.1.0, so it stands for them. Rates were 130,000 or 150,000 a second; each figure is one run.

| Layout | Commit | Bytes compacted a write | Runs, by a model |
| --- | --- | ---: | ---: |
| 8 tables in level 0, ratio 5.5 | a5c24c1 | 193 | 14 |
| 12 tables, ratio 8.5 | | 197 | 18 |
| The same with 160 levels, for 64 | | 217 | 18 |
| 12 and 8.5, and all runs cut at the same keys | 4334f9c | 135 | 18 |
| **8 and 5.5, cut at the same keys** | 0db969e | 168; 177 | 14 |

A model with exact cuts said that the wider tiers would save a fifth, and they saved nothing. **Wrong guess:** that runs had no free levels. A trace of each merge showed slices of twice
their planned size. Each run was cut at the first keys of the one before, which lie a little after that one's own cuts. So half of the tables touched the next table of an older run, a slice spread through
ten runs, and the next slice rewrote its output. Runs are now cut at the earliest first key in the gap. The last two rows also let a sweep take runs of 20 times the size, not 12.

Both of the last rows meet the aim. The narrower tiers were kept, since every lookup and scan pays for each run. Tables are 41 bytes a write, against 32 in release 0.1.0, which has fewer dead rows and blocks of 16 KiB.
