# A backup whose disk was full could not be pruned

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** `prune` failed for lack of space, and so did every later run.

**Cause** A failed write left its draft, and `prune` must store its horizons before it deletes anything.

**Fix** A failed write removes its draft. A folder keeps a reserve, which `prune` gives up if it must.

**Test** `test_full_backup_disk.py`, which failed before. It is skipped where mounts are not allowed.

**Cost** 64 KiB in each folder.
