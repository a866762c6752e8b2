# The shipping window follows delay

**Problem.** The first fault run on separate machines (40 + 20 nodes, 200,000 writes/s, a 200 Mbit/s link) cut the
link for 20 s. The worst log's lag went on rising for 13 s *after* it healed, to 33 s, and logs reported "the peer does
not acknowledge batches".

**Cause.** Each log had a fixed window of 8 MiB. Forty of them, compressed, are 92 MB, which is 3.7 s of that link.
Shippers gave up after 2 s and sent everything again, behind the copies that were still queued.

| Option | Lag peak after a 20 s cut | Caught up after healing |
| --- | --- | --- |
| Fixed 8 MiB (commit 7516622) | 33.1 s | 21 s |
| Sized by the delay of receipts (commit aa6bbc5) | 27.2 s | 17 s |

One run each. The link's own limit is about 14 s.

**Not built.** A smaller fixed window caps one fast log: 50 MB/s needs 2 MiB in flight, and 400 logs of that are a
second of queue. A longer timeout hides a dead connection. Multiplying the window up and down by delay leaves whoever
started first with most of the link.

**Chosen:** each round trip, window = window x (unloaded delay / delay) + 128 KiB. That settles where every log has
the same amount queued, so they share evenly. Delay within 40 ms of the shortest counts as none, because the sink's
commits vary by that much.

**Also decided here.** The sink, not the source, sets the spacing of small batches: three times its smoothed commit
time, up to 40 ms. A fast DR gets a batch every 5 ms, and a slow one fewer, larger ones, with no setting.
