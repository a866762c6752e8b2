# Looking for deadlines read the largest values

**Found by** a model taking a heap profile of a flood of 16 MiB values.

**Showed** On 6 cores, `blobs-flood-16` took a node to 1,171 and 1,230 MiB, against a `storage.memory` of 1,024. In the profile, 400 MiB were under `Sweep::OfDeadlines`, though no key had a deadline.

**Cause** A scan holds the next row of each run of tables, even one far beyond its end. The sweeper scans for deadlines each second, and took no turn, so it read a 16 MiB row from every run of every log.

**Fix** A table lists the kinds of row that it holds, and a scan of one kind leaves out the rest.

**Test** `RocksTest.LookingForDeadlinesReadsNoLargeRow`.

**Wrong guesses** A turn for the sweeper would count one row, and not one for each run.

**Cost** A few bytes in each table. Those of earlier releases are scanned as before, until they are compacted.
