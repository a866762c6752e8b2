# Shipping before replying

**Problem.** An owner held an acknowledged write for up to 16 ms before it shipped it, so one stalled machine stranded writes for as long as it stalled.
[A study](shipping-without-the-owner.md) found that this, more than the link or the standby, sets the worst log's lag.

## The owner ships first

A commit's replies wait until the shipper has handed its batch to the network, and then for two turns of the loop. `Departures` is that gate. The shipper holds it only while it waits for a commit or for a thread that compresses, so no reply can wait for the peer.

One run each of `bench/stall_lag.py` on ten cores of a busy machine, with the data in memory:

| | Before | The owner ships first |
| --- | ---: | ---: |
| Exposure when an owner stops for 250 ms: median, worst of 16 | 155, 292 ms | 19, 25 |
| When it is killed | 107 to 143 | 16 to 23 |
| Keys that DR lacked after all primary nodes were killed at once | 199 to 385 | 0, 0, 0 |
| Write p50, p99 | 12.8, 49.1 | 13.1, 46.1 |
| Link bytes a write | 54 | 60 |
