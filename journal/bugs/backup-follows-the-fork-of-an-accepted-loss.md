# A backup followed the fork that `accept-loss` had given up

**Found by** a model that checked a record against the promises, on real processes.

**Showed** A primary lost its disks, went on empty, and was backed up. Then the agent at its standby, which still had the old entries, ran once more. The default restore had none of 20 new keys, and all of the old ones.
If the standby was reseeded first, every later run there failed with "it has not come as far as the backup has".
Our test found a third way. If a run had seen all logs stand still before the loss, the restore went back to that stop, with no run at the standby at all.

**Cause** Within a reign, backups took the higher position for the later entry. An accepted loss begins no reign, and uses positions again.

**Fix** Two forks of one reign are ordered by when their last entries were written. A chain records that in steady time. It is ended if the log lacks its end, names a loss before that, and has later entries.
A standby whose fork is the earlier one is refused, and gives no base. The default restore passes over a stop that was given up.

We did not count losses in the reign, as the tester suggested. A log that is emptied forgets its earlier ones, and level 2 has no room for a count.

A chain that began before level 3 stores only dates, so clocks that were set back across the loss still misordered its forks. Its trail has the steady times, though, and a term's id names the last loss.
So if the ends of a log's chains name different losses, a restore or a prune first follows those chains, and orders them by their trails.

A tester suspected that `prune` kept the fork and dropped the true chains. We could not make it drop one: it keeps every chain that began after the restore point's, and a standby's base of the fork has no later entry, so it replaces nothing. With slow clocks at level 2 it dropped nothing at all.

**Test** `GivenUpEntries.*`, of which all but the prune failed before, at both levels. `GivenUpEntriesBySlowClocks.*` failed at level 2.

**Cost** About 40 bytes for each chain in each manifest, from level 3. For earlier chains, a restore after a loss reads the manifests of both forks.

**In 0.5.0** The agent still went by dates for such chains, and so did a restore if a fork was damaged or 0.4.0 had accepted the loss. [Both now follow the trails](../old-data-in-doubt.md), and a damaged fork is refused.
The same tests run on backups that are rewritten as level 2 and as 0.4.0 stored them. `list` can still give a given-up fork's time as the latest. That time can be restored, with the state that it had.
