# Large reads hold up small ones (open)

**Found by** a model testing the clients.

**Showed** While 100 clients read parts of a 16 MiB value, a `GET` of one byte in that log took half a second.

**Cause** A read learns a row's size only on its thread, and keeps its place among the log's reads while it waits for its turn at a large row.

**Fix** None yet. Giving the place back would only move the queue to the pool of threads. The read has to end, and start again in a line of its own,
and RocksDB's allocator cannot throw.

**Test** `test_large_reads_hold_up_no_small_one`, expected to fail.

**Wrong guesses** None.

**Cost** None.
