# Tiers, not levels

**Problem.** A log 3.5 days old compacted 373 bytes for each write, and writers stopped for 28 to 46 s when compaction fell behind.

Harbor now picks the merges (8c0f6f2): runs of like size together, one slice of keys at a time, and all runs once samples show that a fifth is dead. A merge ratio below 1 gives levels, so both
layouts are one mechanism. By `engine_bench` with scaled buffers, one run each on a busy machine:

| Layout | Bytes compacted a write | Tables, in times the live data |
| --- | ---: | ---: |
| RocksDB's levels, release 0.1.0 | 373 | |
| Tiers, first form, at two merge ratios | 262; 261 | 1.15 at the second |
| **With larger slices, and levels kept free for new runs** | 228 | 1.12 |

The aim of 190 is missed. Levels of our own were only modelled: they try half as many runs in a lookup, and rewrite about three times as much.

**What failed.** Raising the ratio did not cut the rewriting. Runs that arrived during a sweep crept up to level 1, where every merge of level 0 rewrote them (725bb74).

A limit on intake now falls step by step as flushes or merges lag. The longest write in a fill of 30 million keys was 773 ms. A current RocksDB was not tried again; it had saved 11 to 13%.
