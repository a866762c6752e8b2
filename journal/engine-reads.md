# Reading tables that are on other nodes

**Problem.** A log's writes run in order, and each read of a table is a round trip. With about 4 million keys stored, `HSET` on
a real cluster fell behind at 30,000 a second and reached 15,700, though running the writes took under one core. A lookup tries about
ten tables, so at 10 bits a key the filters' false positives alone caused a read for every few writes.

Filters now have 16 bits a key, and a hash's fields have a prefix filter. Jobs name their keys beforehand, and the rows
that are not cached are read side by side.

`build/engine_bench --delay-us 200 --rate 1000000`, with and without `--no-prefetch`. The machine was heavily shared (load
average 65 to 120 on 32 cores), so each pair ran side by side, once.

| Counters, `--memory 16M --writes 1500000` | Writes a second, in turn / prefetched | CPU µs per write |
| --- | --- | --- |
| New threads for each batch; a miss is an exception (133c5cb) | 32,000 / 39,000 | 11.0 / 28.2 |
| Keys sorted and freed of repeats; no exceptions (93fb8c0) | 20,000 / 33,000 | 12.6 / 22.9 |
| **Threads from a pool** | 36,000 / 67,000 | 11.6 / 9.1 |

With the pool, hashes (`--memory 32M --writes 600000`) went from 26,000 to 37,000 a second, and from 20.7 to 18.1 µs.
On a real cluster with 64 MiB of memory a node and 2.5 million keys, random reads went from 4,500 to 7,700 a second and
`HSET` from 17,300 to 19,200 (one run each, one after the other).

**Wrong guess:** I expected starting a thread to be cheap beside a remote read. On a real cluster it halved the rate of cold
reads.

Small blocks were later [fetched in waves](cold-reads.md), with no thread for each.

RocksDB's `MultiGet` was not built: in 7.8.3 it goes through the tables one after another unless `async_io` is on, which
can corrupt memory after an error. Misses are found by making the file system refuse the read.

**Limit.** Once the filters outgrow the cache, a lookup of a missing key costs a read for each level. Hashes with an 8 MiB
cache had not finished 1.5 million writes after nearly three minutes, with or without prefetching. Filters take 2 bytes a row, so
the default cache covers about 100 million rows a node. Plain `SET` reads nothing while a log has no hash.
