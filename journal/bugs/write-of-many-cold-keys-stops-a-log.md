# One write of very many keys that are not cached stops its log (partly open)

**Found by** a model looking for requests that still keep a log's turn.

**Showed** A log had 300,000 strings of 400 bytes, on a node of 128 MiB. One `DEL` named 200,000 of them at random. Another client's `SET` waited 58 s, and 44 s in a second run. Every figure here is one run on a crowded machine.

**Cause** Only a request's first 8,192 rows are fetched before its turn. The rest were read one after another in the turn, and a short string counts as no element.

**Fix** A request with more hints than that hands them all to its transaction. `HintsInParts` follows the reads through them, and about 2 MiB of rows are fetched side by side at a time. So it serves every command that has hints, and transactions. A request with a script is left as it was, since the fetches would count against its time.
The `SET` then waited 7.9 s. It waited 8.3 s beside a transaction of as many `DEL`s, and 7.8 s beside an `HDEL` of as many fields. The same keys took 6.7 s as 25 commands, so little more is to be had from the reads.

**Cost** Such a request takes about 56 bytes more for each key while it runs. It is slower if its rows were cached: with 300,000 names, `DEL` took 0.6 s instead of 0.3, and `HSET` 1.6 instead of 0.4. A million keys took a node of 256 MiB from 225 to 272, and a test of its memory failed. Keeping only the first 262,144 hints still gave up to 257. So a request of over 524,288 arguments is left as it was.

**Left** The log still waits for those reads, and the very longest requests still read one by one. These were considered, by reasoning only:

- Fetching all rows before the turn. They would have taken 100 MB of that node's 128 MiB.
- Fetching only whether each key exists. That serves `DEL` and few others, and a row without its value could give a wrong answer.
- Counting the reads that miss the cache, or the turn's time. That would refuse a request within the stated limits, and only on some days.
- A lower limit on the keys of one write. That would refuse requests that work today.

**Test** `ColdTurns.*`. `OpenBugOfTurns.LookupsOfShortStringsDoNotCount` is expected to fail.
