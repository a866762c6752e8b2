# A node's disk

**Problem.** A standby's node takes hundreds of appends a second, of a few hundred bytes, to dozens of copies. Each must be synced
before it is acknowledged. A node holds about a million copies, and its space must come back when one is deleted.

| Option | Syncs | Cost |
| --- | --- | --- |
| Sync each copy's file | One for each append, 0.51 ms on a growing file | Simple, but a capped disk runs out of operations. |
| Keep small copies only in a shared log | One for each group | Needs an index, and compaction to free space. |
| A file for each copy, and a shared journal | One for each group, 0.21 ms on a file written beforehand | Small appends are written twice. |

We built the third only; the sync times come from the measurement behind `02-one-engine.md`. The journal's two files of 2 MiB take
3.6% on 18 nodes with 2 GB, and [grow with hundreds of logs](overload.md). With 823 MB of tables, the standby's disks held 1.495 times that, journals included.

An append that the journal cannot take, for any reason, is synced in its own file. That one fallback covers large appends, a failed
journal write, and a side that cannot be reused yet. After a failed sync the system may have dropped the pages, and a second sync would
succeed, so the journal then writes its records to the copies again before it reuses that side.

**What a fence may say.** A copy's accepted length is kept apart from its stored length. If a file is cut under a running node, reads
and lists show it short, but a fence does not: a short answer from a holder that has not restarted ends a log. For the same reason a
node whose journal could not be replayed refuses fences.

**Wrong guess:** that replay could stop at the first bad group, as after a torn write. The simulator showed that one flipped bit then
cost every later append of that lap at the next power cut, unseen by scrub. Replay now finds each group by the lap's random id.
