# A killed run took confirmed writes out of the default restore

**Found by** a model testing backups on real processes, in 4 runs of 4. Two more ways were found by reading, and by `BackupModelStories`.

**Showed** A run from a standby that had lost its primary succeeded. After the promotion, a run stored some logs and was killed. The default restore then lacked the last confirmed writes. The same happened if a second agent took one log past a promotion, or finished the same base later.

**Cause** Only the furthest account of each chain counted. An earlier one was the only record that all logs had stopped there, or the only one that had the covered times.

**Fix** The default is the latest moment by steady time, among the earlier accounts too, unless that lacks something of a stop. It is worked out from the manifests, so it mends backups that 0.4.0 wrote.

**Test** `CoveredWrites.ThoseOfAStoppedStandbyStayUntilAMomentHasThem`, the two tests after it, and `test_old_backups.py`, which failed before.

**Cost** A default restore reads the last few manifests twice.
