# Scans of large hash fields in tables can hold up small reads (open)

**Found by** a model reading what [the second line of reads](large-reads-hold-up-small-ones.md) left.

**Showed** In a log's line for small reads, a lookup of a 4 MiB field in a table gives up its place, and a scan of its hash does not. So enough calls of
`HGETALL` or `HSCAN` can fill that line while they wait for memory. Answers stay right. The delay has not been measured on real processes.

**Cause** Only RocksDB's iterator sees such a row coming, and it waits in an allocator that must not throw.

**Fix** None yet. Sending every scan to the second line would put small hashes behind large reads. A scan would have to ask the tables' indexes
first, as a lookup does.

**Test** `OpenBug.AScanOfALargeFieldInATableKeepsItsPlaceAmongSmallReads`, expected to fail.
