# A push to many waiters stalled a node

**Found by** a model testing real processes.

**Showed** One `RPUSH` of 9,000 elements woke 9,000 workers. The node answered nothing for about a second, and was marked down.

**Cause** Two loops took quadratic time. Each waiter that left woke all of the first ones again, and each fetch added up the rows of all others.

**Fix** A line remembers whom it has woken since its key changed. The fetcher keeps a running total.

**Test** `BlockingTest.WaitersThatLeaveDoNotWakeAllTheOthersAgain`. The total has no test of its own.

**Cost** None.
