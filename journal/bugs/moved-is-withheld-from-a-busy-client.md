# A client that kept sending never heard that its log had moved

**Found by** a model that traced the packets of a slow second in [`bench/slow_site.py`](../batches-ahead.md).

**Showed** A handoff took 140 ms, but the old owner sent one connection no reply for 4 s. It answered once the client had 20,000 requests in flight, and so paused. A client with no such bound would have waited until its replies filled the node's limit. 0.4.1 has the same code.

**Cause** A node [tells the new owner](wait-in-a-later-packet-misses-its-write.md) of a write before it answers `MOVED`, and sent no reply during such a call. When the call ended, it took the requests that had come meanwhile, and began the next call before the connection had taken its replies.
So it needed one request in each round trip between nodes, which is rare on one machine and usual on many.

**Fix** The replies that were ready when a call ended may leave during the next.

**Test** `AnnouncedWrite.IsRedirectedThoughItsClientKeepsSending`.

**Wrong guesses** That the seconds at p99 were a queue behind slow commits, a window that capped the rate, or jobs that a stall had stopped early.
