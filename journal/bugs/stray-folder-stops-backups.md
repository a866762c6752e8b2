# A folder inside a backup stopped runs and restores

**Found by** a model testing the operator's tools.

**Showed** With a NAS's `@eaDir` in `packs`, `verify` found no damage, but `backup run` and `backup restore` failed.

**Cause** The listing asked every entry for its size.

**Fix** It leaves folders out.

**Test** `test_a_folder_in_a_backup_is_ignored`, which failed before.

**Cost** None.
