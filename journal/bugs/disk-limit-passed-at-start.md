# A node passed `storage.disk_limit` just after its start

**Found by** a model reading the known issues.

**Showed** In simulation, a node with a slow listing took appends beyond its limit.

**Cause** It served before it had counted its tables, and took them for nothing.

**Fix** Until then, a node with a limit takes only commits, and only as much as the last sixteenth of its reserve, which nothing else may use.

**Test** `FaultyDisk.OneThatIsSlowToCountDoesNotPassItsLimitMeanwhile`.

**Wrong guesses** None.

**Cost** With a limit, flushes go to other nodes or wait while it counts: 12 s for 8 TB.
