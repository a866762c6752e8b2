# Keeping a connection's order with many jobs in flight

**Problem.** A commit takes milliseconds, so a pipelining client needs many jobs in flight. But a job can fail while
those behind it succeed, and a job of 1,000 `GET`s can produce 16 GB of replies.

| Option | For | Against |
| --- | --- | --- |
| One job in flight for each connection and log | No ordering rules at all | A request that just misses a job waits for two commits |
| Many, but none behind a job that reads | A refused job's reads can always run again | One `GET` in a stream of writes has the same cost |
| Many, and stop at the first trouble until all have landed | Nothing waits in normal running | A recovery rule to get right |

**Chosen:** the third (`resp/log_queue.h`). The other two were reasoned about, not built. The rule: a job runs again only if no
later one wrote; otherwise its commands all get the error. A job with 1 MiB of replies stops, and sets a flag that makes
the jobs behind it do nothing, so they fall under the same rule.

**Cost.** `redis-benchmark -t set -d 160 -P 100 -c 8` against the server over in-memory logs: 1.1 million `SET`s a second,
0.9 µs of CPU each with the kernel and the state code. In a real node, `perf` gave parsing, batching and replying about
0.5 µs a `SET`. One run each, on a shared machine. Requests are parsed in place and copied once, into the batch.

**Memory.** Refusing large requests when the node's buffer is full was simpler, but twenty well-behaved writers of 16 MiB
would see errors. Making them wait deadlocks, since each holds half a request. So one connection at a time may overdraw.

**Wrong guess:** that the stall timeout was enough for clients that do not read. A test showed that such a client can
hold the overdraft, and with it every other large reply, and a byte a second would have kept it for ever. A client in
others' way must now keep a minimum pace.

**Cursors.** Scans go in key order and clients want an integer. Ordering rows by a hash of the key would need no state,
but would change the row format for one command. So a node keeps a table of cursors, and an unknown one is an error.
Strings and hashes are scanned together: one after the other would miss a key that changes type between pages.
