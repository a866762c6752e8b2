# Strings and hashes did not count towards the limit of a log's turn

**Found by** models testing commands.

**Showed** A transaction of one-byte appends to a string of 15 MiB stopped its log for 128 s. `HKEYS` of 2.5 million fields, pipelined behind a write, held up other writes for a second. Ten thousand `HSCAN`s in a transaction held them up for ten. Yet `RENAME` of a set of 400,000 members was refused.

**Cause** Only the rows of lists, sets, sorted sets and streams were counted. A rename counted each member three times.

**Fix** `KeyReader` counts every scanned row in one place, and strings and fields by their size. A rename's reads do not count, because they must all fit its entry.

**Test** `CollectionsTest.LongStringsAndFieldsCountTowardsTheLimitOfATransaction`, `ALongReadOfAHashLeavesTheLogsTurn` and `ASetWithinTheLimitsCanBeRenamed`.

**Cost** A transaction or script that may write is now refused once it has looked up 8 GiB of strings, or a million fields.

**What the fix broke** Strings first counted like scanned rows, which refused a `DEL` of 33 large ones, and 1,000 appends to 600 kB. They now count a sixteenth. The model that found this also stalled a log with scans over removed members, and with a costly `MATCH`. Both now count, and each has a test beside the others.
