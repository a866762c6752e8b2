# Looking rows up without RocksDB

**Problem.** Straight after a fill of 30 million keys, with 128 MiB a node, a log took 515 payments a second. Each made 240 reads of files and cost 8 ms of CPU.
On separate machines 27% of the primary's CPU went to the check that a `SET` replaces no hash. The causes, from the code and profiles:

- Level 0's whole filters were pinned. While merges lagged they were several times the cache, which the memory limit had shrunk to 4 MiB.
- For one line of 64 bytes in a filter, RocksDB reads, checks and caches a piece of 4 KiB. Debian builds it with its assertions on.
- A lookup that lacked a block began again. On tmpfs, which refuses reads that must not wait, every piece counted as lacking.

**The floor** is a line of filter from each run for a new key, and from half of them for a cold one, and then a piece of index and a block. With 15 runs that is
23 small reads at about 1 µs, 10 µs of unpacking and a share of one message: about 45 µs, of which little is on the loop.

| Option | Why not |
| --- | --- |
| A current RocksDB, built without assertions | It had saved 11 to 13%, still reads whole pieces, and is not Debian's. Not tried again. |
| Smaller pieces | Their lists, which must be in memory, grow as much. |
| A `SET` that never looks, and a flush that drops the hash | Both sites would look, and the log would no longer say that the hash went. |
| One filter of all hashes for each log | It must be scanned together at each takeover, and outgrows memory in a day. |
| **Read RocksDB's tables ourselves, for single rows** | Chosen. The format is the same. Scans, large rows, range deletes and removed tables are left to RocksDB. |

The figures are single runs on five cores of a machine with a load of 45 to 70, which also ran all 22 nodes and the client. Only large differences mean anything.

| Step | Commit | Payments a second | Lookups' share of the owner's CPU at 5,000 requests a second, a tenth of them payments |
| --- | --- | ---: | ---: |
| Before | 8c7ad7a | 515 | 27%, on other machines |
| Own lookups that go on where they stopped; no pinned level 0; tmpfs read plainly | ed2558e | 14,600 | 18% |
| The busiest filters whole in memory, outside the cache's lists; the rest always by the line | a5c24c1 | 19,400, on a store that had settled longer | 6% |

The three parts of the first step were not measured apart. A hash whose header names its fields is now listed by lookups too (8acbc51), which was not measured.

On ten quiet cores the [result](results-before-0.5.0.md#old-and-full-stores) was 33,300 a second, at 230 µs on both sites together. On eight cores at a load of 80 to 90, nearly the same build
took 7,100 while merges lagged, against 11,400 for Kvrocks some minutes later. Its longest write was 3.7 s, and a blind write's p99 20 ms. Release 0.1.0 was not run beside either.

Two misses were not traced. The owner peaked at 136 MiB of its 128 under whole payments. Resident filters may be the cause: they take up to half of the cache, and follow its shrinking
only at the next flush or merge. And a blind write's p99 was 17 ms, with a median of 2.8.

**What failed.** The first step cached one piece in 32 that it read a line of. At low rates a probe then cost 1.6 µs, nearly all in misses of the CPU's cache along the
cache's lists. Hence the resident filters.

**The price** is a second reader of the format, and two functions that RocksDB exports without a header. `table_search_test.cc` checks it against tables of both releases' options.

## Still read in the log's turn

Keys that a script did not declare, and the listing of a hash of over 128 fields inside a write. Neither is part of a payment, and both were left.
A third case was a fault: a fetch's age was counted by the entries still in memory, so it seemed stale whenever the log let go of some (df9f063). It was found by reading, and not measured.
