# The local link

**Problem.** Every lag figure from `harbor up` passes through the stand-in link, so its error is part
of the result. `tc netem` needs root and a kernel module, and on loopback it would need a filter for
each port. So the link is a TCP relay, which must hold one cap over hundreds of connections without a
queue of its own that adds lag.

**Choice.** The relay keeps no queue in front of the cap. It decides when to *read*: connections with
bytes waiting take turns of 250 µs of the capped rate, and what a turn reads arrives after the delay.
Waiting bytes stay in the kernel's socket buffers, so senders feel the cap as back-pressure. A relay
that reads eagerly into one shared queue was not built: a watermark would wait behind every queued batch.

A quiet connection gets no priority over busy ones. That would flatter the lag of a saturated link.

Its settings and counters are a mapped file, not a control port. A cut then holds from the moment
that `harbor link --cut` returns, and survives a restart of the relay.

**Measured** with one-byte echoes through a 40 ms link, 100 for each row, beside eight connections that
send without pause. The machine was shared, at a load of about 75 on 32 cores, which the p99 shows.

| Cap, Mbit/s | Carried | Round trip p50 / p99, ms | Relay's cores |
| --- | --- | --- | --- |
| 1,000, with no bulk senders | | 40.4 / 44.9 | |
| 100 | 99.7 | 42.8 / 48.2 | 0.22 |
| 1,000 | 1,004 | 42.8 / 46.9 | 0.24 |
| 2,000 | 1,999 | 42.9 / 49.9 | 0.30 |

At 1,000 Mbit/s each bulk sender got 67 or 68 MB. The extra 2 ms under load are their eight turns.

**What it does not model:** packet loss, TCP's slow start and handshake delay, and header bytes.
