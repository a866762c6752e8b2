# Scans of large hash fields held up small reads

**Found by** a model reading what [the second line of reads](large-reads-hold-up-small-ones.md) left.

**Showed** In a log's line for small reads, a lookup of a 4 MiB field gave up its place, and a scan of its hash did not. Nor did a lookup in a hash that had been deleted and made again.
So enough calls of `HGETALL` or `HSCAN` could fill that line while they waited for memory. Answers stayed right.

**Cause** Only RocksDB saw such a row coming, and it waited in an allocator that must not throw.

**Fix** The allocator marks the read as given up, and the file then fails it, as RocksDB expects files to do. The file also refuses a large range, and a small block that unpacks to a large one.
The read goes on in the second line. A compressed block that came with read-ahead is still unpacked once, under a turn that no slow read shares.

**Test** `LargeFields.*`.

**Wrong guesses** Asking the tables' indexes first: they do not show a compressed block's size.

**Cost** Such a scan starts again. So does one of a small hash that shares a block with a large row, or lies just before one.
