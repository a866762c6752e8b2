# A held pipeline got CLUSTERDOWN from the node that served it

**Found by** a model testing the clients.

**Showed** Twelve slow scripts were held through a handoff. The new owner ran eight, and refused the rest. A long wait had the same mistake at its
second handoff.

**Cause** Cause 12: the time to give up was set when requests were held, and never cleared.

**Fix** A job that ends well clears it for every list of the queue. A wait counts only its time without a log.

**Test** `LogQueueTest.HeldRequestsMayTakeLongOnceTheirLogIsServed` and `WaitTest.ALongWaitIsHeldThroughEachHandoff`.

**Wrong guesses** Clearing it only for the list that had run, as first proposed, misses the lists behind it.

**Cost** None.
