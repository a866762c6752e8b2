# Replaced tables piled up behind a stalled probe

**Found by** a model repeating the unit tests on a busy machine.

**Showed** `OverwrittenLargeKey` once stored 21 versions of its 8 MiB row, against a bound of 20.

**Cause** The thread that looks up a table's samples can keep replaced tables in two ways, and flushes went on regardless. Which one that run met is not known.

| A pause put in | Peak before | After |
| --- | --- | --- |
| Between turning deletions off and on, which makes RocksDB look for obsolete tables | 62 to 67 | 9 to 15 |
| While it holds the tables of one moment | 16 to 21 | 10 to 12 |

**Fix** Threads take turns at the first, so a flush waits there too. Flushes wait for a probe once their number beside it, times their rows' size, reaches 20 MiB.

**Test** `StalledProbe.*`. `OverwrittenLargeKey` is unchanged.

**Wrong guesses** That the test's bound was too tight.

**Cost** The fourth flush of 8 MiB rows during one probe waits for it.
