# A backup followed the fork that `accept-loss` had given up

**Found by** a model that checked a record against the promises, on real processes.

**Showed** A primary lost its disks, went on empty, and was backed up. Then the agent at its standby, which still had the old entries, ran once more. The default restore had none of 20 new keys, and all of the old ones.
If the standby was reseeded first, every later run there failed with "it has not come as far as the backup has".
Our test found a third way. If a run had seen all logs stand still before the loss, the restore went back to that stop, with no run at the standby at all.

**Cause** Within a reign, backups took the higher position for the later entry. An accepted loss begins no reign, and uses positions again.

**Fix** Two forks of one reign are ordered by when their last entries were written. A chain records that in steady time. It is ended if the log lacks its end, names a loss before that, and has later entries.
A standby whose fork is the earlier one is refused, and gives no base. The default restore passes over a stop that was given up.

We did not count losses in the reign, as the tester suggested. A log that is emptied forgets its earlier ones, and level 2 has no room for a count.

**Test** `GivenUpEntries.*`, which all failed before, at both levels.

**Cost** About 40 bytes for each chain in each manifest, from level 3. A chain that began earlier has only dates. If the clocks were also set back across the loss, its forks are misordered until they catch up.
