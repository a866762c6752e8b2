# A backup that was copied by a Mac was called damaged

**Found by** a model testing backups on real processes.

**Showed** A file `._NAME` beside the list of horizons made `verify` and `restore` fail.

**Cause** Any name with that ending was taken for Harbor's own.

**Fix** Only names of the exact form are read.

**Test** `DamagedBackups.FilesThatACopyLeavesBesideTheObjectsAreNoDamage`, which failed before.
