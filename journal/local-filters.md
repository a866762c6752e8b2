# Filters and indexes on the owner's disk

**Problem.** Past the cache in memory, a payment read a filter and an index from other nodes for each level: 5 to 12 reads, and 72 with four nodes down.

| Change | Commit | Evidence |
| --- | --- | --- |
| Each table's filter and index are kept in a checked local cache, named by a hash of the table's end | 36f4cb5 | 0.29 reads by other holders for each payment at 30 million keys, with the next two |
| One message to each holder for a batch of reads, and hedging within a budget | 3a95ff4 | A call for each block had cost the owner's loop more than the rest of a payment |
| Blocks and filter partitions of 4 KiB | 36f4cb5 | The largest filter read with hashes fell from 1.3 MB to 83 KB. The cause, in RocksDB 7.8, remains. |
| Lost ranges that are read again and again are decoded once and kept | 36f4cb5 | Others still cost 17 to 30 times their size |

Single runs at 10 million keys, on four cores of a busy machine at -O1, with the pipeline and tiers too, and a wider read window:
497 payments a second became 7,606, and 595 became 9,164 on a promoted standby with four nodes down. At 30 million keys it was 9,700 once settled, and 2,200 to 4,200 while merges lagged.
The owner once peaked at 129 MiB of its 128. Each sorted run cost a payment about 12 µs, the price of [tiers](compaction-layout.md), until Harbor [read the filters itself](own-lookups.md).
