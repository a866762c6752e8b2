# Large reads held up small ones

**Found by** a model testing the clients.

**Showed** While 100 clients read parts of a 16 MiB value, a `GET` of one byte in that log took half a second.

**Cause** A read learns a row's size only on its thread, and kept its place among the log's reads while it waited for its turn at a large row.

**Fix** A log has two lines of reads. One that meets a large row in the first stops, and goes on from that command in the second. A table's index shows such a row before RocksDB,
whose allocator cannot throw, is asked. Scripts cannot be stopped, so they start in the second line.

A scan of a hash whose large fields are in tables needed [a fix of its own](scans-of-large-fields-hold-up-small-reads.md), since only RocksDB sees those rows.

**Test** `test_large_reads_hold_up_no_small_one`, with the value in the write buffer and in tables. It counts the large reads that are answered first, where the old one timed the small read.

**Wrong guesses** Giving the place back would only move the queue to the pool of threads.

**Cost** A read of a large row proves ownership twice, and changes threads once more. A log may use twice as many threads for reads.
