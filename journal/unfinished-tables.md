# A table that lost its blocks before it was finished

**Problem.** In a full-size run on 2d61f3a, one log of 400 could not be read back from the promoted cluster. An extent had 6 of its 14 blocks
gone. DR machines had been lost 15 s apart, with at most two blocks of a stripe on each, and repair had rebuilt everything else in time.

**How we knew the cause.** The surviving copies were written at second 461. Repair first tried the extent at 498, and status went from
no unreadable stripe to 516. Between those, three machines were lost, and the log reported writing a later extent again. A table's extents entered
the directory only when the whole table did, and repair looks only there. So the first extent lost five blocks unseen. RocksDB then took the table
and dropped its inputs, which had been whole.

[Pacing](table-pacing.md) had opened the window. An extent took 12 s at a compaction's first pace, and a table has several. With bursts it was under a second.

**Why nothing had caught it.** Random episodes and `harbor chaos` write small tables in moments, and count a wiped node towards m until repair reports
all stripes whole. The first two full runs had the same bug and were lucky. The promise was not bent by the test's pace: a slower
compaction, or one that waited for space, would have lost data to losses that were minutes apart.

| Option | |
| --- | --- |
| **Store an extent again if a holder has gone or restarted, after each extent and at the end** | A table enters the directory at full width, as a log stripe does. If too much is lost, the compaction fails and its inputs stay. |
| Put each extent in the directory as it is written (not built) | Repair would rebuild one copy instead of the extent. But half-written files would need names, and would enter checkpoints; and a table could still replace whole inputs with no margin left. |
| Only refuse such a table (not built) | With a loss every 15 s, a long compaction would never finish. |

**Chosen:** the first (d796342). It costs a read and a write of 20 MB for each extent that is hit, at four times the table's pace. That cost was not
measured apart. `SlowTable.*` fails without it. The simulator now checks the holders of every table as it enters the directory, and finds the planted
bug `weakened-table`.

**Later:** an unfinished extent was still in no scrub or status count, so rot in it waited for the next weekly scrub, and "no stripe degraded" could be
false. Repair already had a kind of extent that it watches but cannot rebuild: the open ones, whose writers it asks to move on. Unfinished extents are now listed
with those, and the request makes the table's writer store one again. Nothing new is stored.

**Left:** while the directory's own commit is stalled, repair is stalled too. Holders that go then are [now seen](bugs/table-is-lost-while-its-commit-stalls.md).

**Not repeated at full size.** The run that was meant to do so offered no load: its clients were started a second after their common start time, and
refused. Nobody looked until it had ended, and there was no machine time for another. Its faults did run, on 133 GB of still data, and left no stripe unreadable.
