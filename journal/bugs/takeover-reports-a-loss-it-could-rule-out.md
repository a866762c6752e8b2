# A takeover reported a loss when it had all that it needed

**Found by** a model testing faults.

**Showed** A log said for a moment that it had lost committed data, and then opened whole. Under `accept-loss` it could have dropped stripes that it had just read.

**Cause** A recovery reports each second whom it waits for, and with nobody left it calls that a loss. If the last answer or eviction came just before a report, it reported without judging that first.

**Fix** It judges before each report.

**Test** `Recovery.ReportsNoLossOnceItCanDecide`, which failed before.

**Wrong guesses** None.

**Cost** None.
