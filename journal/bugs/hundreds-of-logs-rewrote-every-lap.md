# A node with hundreds of logs rewrote every lap of its journal

**Found by** a model that read the journal's code, after a benchmark of 320 logs showed syncs of seconds on DR.

**Showed** On a simulated disk with 400 copies, an append waited 12 s for a side of the journal, where one sync of each copy takes 8.

**Cause** A node kept at most 256 written files open. With more it could not trust their syncs, so it read the lap back, wrote each record again, and synced each file and folder.

**Fix** It also keeps half as many as its limit on open files leaves beyond its connections. A long lap may double while the other side is being freed.

**Test** `BlockStore.HundredsOfCopiesAreSyncedOnceALapIfTheirFilesMayStayOpen`.
