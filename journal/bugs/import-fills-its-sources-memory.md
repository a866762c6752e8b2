# An import made its source evict keys, refuse writes or drop it

**Found by** a model that tested 0.4.0.

**Showed** An idle Redis at 80% of `maxmemory` evicted 7,700 of 16,000 keys. The import deleted its copies of them, and cut over. Under `noeviction` applications got `OOM`, and with `maxmemory-clients` the import never ended.

**Cause** Eight readers each had up to 32 MiB of replies waiting, which Redis counts against its limits. An evicted key looked like a deleted one.

**Fix** The readers share a quarter of the source's free memory, start small, and halve their rounds after a dropped connection. If the source has a limit, strings are reckoned at their worst and read in pieces, and a collection's size and length are asked first.
Before a copy is deleted, its server must show that it has evicted nothing. The notes carry that across runs. `--allow-evictions` is the consent that a cache needs.

A model that tested this fix still caused evictions, with 600 large messages after 200,000 small ones. Lists and streams are now measured whole. While the unread rest is over half of what is free, a page has only one element for each free MiB.
It also found that a restart between two runs hid evictions, and that a replica's old evictions counted at a failover. The first now forbids deletes, and a replica's count is noted when it is first seen.

**Test** `test_import_sources.py`.

**Cost** With a limit, one more command for each collection, and smaller rounds as the source fills. The size of a collection's next elements is an estimate, and one element cannot be split. If that causes an eviction, the import fails and says so.
