# One write of very many keys that are not cached stops its log (open)

**Found by** a model looking for requests that still keep a log's turn.

**Showed** A log had 300,000 strings of 400 bytes, on a node of 128 MiB. One `DEL` named 200,000 of them at random. Another client's `SET` waited 58 s, in one run on a crowded machine.

**Cause** Only a request's first 8,192 rows are fetched before its turn. The rest are read one after another in the turn, and a short string counts as no element.

**Tried** Nothing was built. Counting the reads that miss the cache, or the turn's time, would refuse a request that is within the stated limits, and only on some days. Fetching further rows side by side within the turn would shorten the wait, but not bound it. A stated limit on the keys of one write would bound it, and would refuse requests that work today.

**Test** `OpenBugOfTurns.LookupsOfShortStringsDoNotCount`, which is expected to fail.
