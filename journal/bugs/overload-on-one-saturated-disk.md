# On one saturated disk, overload lags by seconds and can shun nodes (open)

**Found by** `bench/targets.py overload --seconds 10` on d1650380, with 60 nodes on one virtual disk.

**Showed** Two runs did 68 and 98% of the peak, and lagged 6.0 and 3.6 s before the clients' backlog was done. In the second, three nodes were shunned for their disk and one log moved. No outcome was unknown.
With the data in memory, the same build did 101% and lagged 0.6 s.

**Cause** Syncs took 0.5 to 1 s at p99, and a write waits for about four of them in turn before its watermark moves. The shunning was not traced, nor in which of the run's four loads it happened.

**Fix** None yet. See [twice the peak](../twice-the-peak.md).

**Test** None. It is a matter of speed on a real disk that 60 nodes saturate, and the tests time nothing. `bench/targets.py overload` shows it.
