# A large start swamped etcd with reads of its past

**Found by** a model that ran 667 + 333 nodes on one machine, and read etcd's log of slow requests.

**Showed** The first start had not ended after 330 s. About 150 logs spent up to 277 s in their checks. Of 55,000 slow requests at the primary's etcd, 50,717 read an owner's record at an old revision.

**Cause** Each heir looks up the records that all nodes remember, to notice a restored etcd. Three things made that feed on itself. The limit of eight replaced records went by the heir's own view, which lags while etcd is busy, so it could look up hundreds. The root gave up condensing after 2 s, and left even its eight to every heir. And each read was a call of its own, one after another.

**Fix** The limit goes by what etcd holds now. The root looks up the replaced records for all, and waits longer in a larger site. Reads that wait for a call share the next. The records that are looked up are those that an heir with a current view would have chosen.

**Test** `ReplacedMemories.*` counted 25 and 181 calls before, and allow 1 and 29. `OneMember.ReadsOfThePastShareCallsAndFailOnlyByThemselves` is of new code.

**Cost** While etcd is silent, a census of a large site waits up to 15 s, and not 2.

Each row is one run of `bench/start.py`, on a machine that compilers and other clusters kept busy. The rows differ in more than their builds, so they do not tell what each change gave.

| Build | Nodes, logs | Conditions | First start | Restart |
| --- | --- | --- | --- | --- |
| cc8df305 | 667 + 333, 667 | 32 cores, one disk | Not ended after 330 s | |
| The first two changes | 667 + 333, 667 | 24 cores, one disk | 254 s | Not ended after 300 s, with 687 of the primary's 709 logs and streams open |
| All three | 667 + 333, 667 | 32 cores at idle priority, data in memory | 62 s | 224 s |
| All three | 400 + 200, 4,096 | The same, beside several builds | 75 s | `up` returned after about 280 s. DR had not caught up after 420 s. |

In the restarts, hundreds of nodes were marked down and hundreds of logs were handed on. Shippers then timed out for minutes while the cores were full. That [fed on itself](busy-sites-never-catch-up.md).
