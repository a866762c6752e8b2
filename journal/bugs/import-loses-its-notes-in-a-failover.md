# After a failover of either side, an import left deleted keys behind

**Found by** a model that tested 0.4.0.

**Showed** The source failed over, or Harbor switched over, and the import ended. Clients deleted 40 keys. The next run called them the cluster's own, kept them, and succeeded.

**Cause** Notes were filed by the typed address and the cluster's id, and a failover changes one of those. A deleted key's note was dropped too, though a promotion can bring the key back.

**Fix** Notes are filed by the founder of Harbor's history, and record the source's replication, run and node ids. A run looks through both sites' folders for the notes that its source continues. Notes of deleted keys stay, and a key's first note is synced before its write.
Where no notes are found but an earlier run is likely, and Harbor has one of the source's keys, the import refuses and asks for them.

A model that tested this fix found that a restart after the failover erases the replication id. So any folder of notes now makes an earlier run likely.
It also found that notes go stale while the other site leads. They now have the target's era, and the import asks if they missed one.

A run with no folder at all, as on another machine, still passed for a first one. From level 3, etcd names the notes of each import that has not succeeded, and a run that lacks them asks for them.

A later tester loaded two files in turn into one server. The second took the first's notes, and `--replace` deleted the first's keys. The import now asks if notes share only their address with a source that has none of their keys.

**Test** `test_import_notes.py`, which has notes that 0.4.0 wrote, and `test_import_failovers.py`.

**Cost** Notes grow with every key that the import has met, and each new scan looks at the deleted ones again. Each batch of new keys costs a sync. A second source that shares a key with the first needs its own `--notes`.

**In 0.5.0** Naming a new folder skipped these checks, and the run left deleted keys behind. But a new folder is also what an operator gives by mistake, or on another machine. The checks now yield only to `--new-notes`.
`test_an_import_with_new_notes_leaves_no_deleted_key_behind` was expected to fail before.
