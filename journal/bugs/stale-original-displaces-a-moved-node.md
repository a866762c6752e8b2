# A stale original displaces a node that moved at the upgrade

**Found by** a model testing [the fix for retired disks that start first](retired-disk-locks-out-its-replacement.md), which brought it.

**Showed** Three folders of three were copied to new addresses at the upgrade, and took writes. When the old machines booted, their folders displaced the copies, which then exited at every start. No log served, and `status` suggested `accept-loss`. No data was lost.

**Cause** The folder at the address that last ran 0.2.0 wins, however late it starts. 0.2.0 kept nothing that tells it from the replacement of a retired disk.

**Fix** The copy joins only with `--moved`, and its address is then the record's. The original is refused from then on, whether or not the copy runs. See [writes on retired disks](writes-stay-on-retired-disks.md).

**Test** `TwoOldFolders.OriginalsDoNotDisplaceCopiesThatMoved`. It replaces a test that was expected to fail.

**Wrong guesses** Letting the first folder win. A retired disk then locked out its replacement.

**Cost** None.
