# Write latency and CPU at 5,000 a second

**Problem.** At Tidewater's rate for one log, write p99 sits at its target of 3 ms, and a write costs twice Valkey's CPU.
We looked for a cheap gain in each, and found none. Nothing changed in the product. [A later trace](write-latency.md) did find one for latency.

## Latency

We suspected [commit pacing](commit-pacing.md). Three alternating runs of 8 s, on the quiet machine of [0.1.0's results](results-one-machine.md),
at 63156c8: `bench/compare.py --systems harbor --rows write-p99 light-cpu --set log.commit_interval=T`. The host was busy in the third.

| `log.commit_interval` | Write p99, ms | CPU µs per write |
| --- | --- | --- |
| **1 ms** | 3.4, 2.8, 3.9 | 299, 266, 319 |
| 800 µs | 3.0, 3.1, 5.3 | 318, 303, 341 |
| 600 µs | 3.1, 3.1, 4.7 | 320, 324, 345 |
| None | 3.0, 3.5, 3.9 | 322, 342, 348 |

**Wrong guess:** a shorter interval costs CPU, and gains nothing that shows above the noise. Part of the tail is the test's own: DR's
14 syncs land on the same disk and cores every 15 ms. At 2d61f3a p99 was 3.3, 3.1 and 3.2 ms, and 2.6, 2.9 and 2.8 with the link cut.

## CPU

A profile on a shared machine, at 250 µs a write:

| Where | % |
| --- | ---: |
| `fdatasync` | 17 |
| Loops going to sleep and waking | 14 |
| Sending and receiving | 14 |
| Handing a sync to a thread, and back | 11 |
| Six etcd members, doing little | 7 |
| Writing to the page cache | 3 |
| The rest: Harbor, Asio, OpenSSL, jemalloc and zstd, with no function above 2 | 34 |

The cost is in commits, not writes: 3,000 synced appends a second on the primary, and 930 on DR. Much of it is a virtual core waking
from idle. The same build took 113 to 137 µs a write when other work kept its cores awake. With 12 logs and `log.commit_interval = "8ms"`
it took 53 to 71.

| Option | Result | Why not |
| --- | --- | --- |
| Direct I/O for the journal | In a loop of 600-byte synced writes, three runs: 62 to 80 µs of CPU each, against 78 to 84 | At most 5% of a write, for aligned buffers and a second path where a file system refuses it |
| jemalloc keeps freed pages for 10 s, not 1 | At 200,000 a second, side by side: half the page faults, and 10.7 and 12.4 µs a write against 11.0 and 11.2 | No gain, and a quarter more memory |
| The same, and large blocks are not purged early | 9.7, 10.6 and 10.9 µs, against 10.7, 11.0 and 11.2 | 3 to 9%, for up to half more memory |
| A thread that takes a request also syncs it | Not built. It would spare the 11%, and some wake-ups | It needs an event loop of our own |
