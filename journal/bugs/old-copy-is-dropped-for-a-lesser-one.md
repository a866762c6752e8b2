# The copy from before a reseed was dropped for one that had less

**Found by** a model that tested the operator's tools on real processes, in two ways.

**Showed** The source was lost during a reseed. A lagging third site then finished the seed, or the empty standby was promoted and switched back. A node dropped the old copy, and with it the last of 46 and of 100 confirmed writes.

**Cause** Any whole copy counted as its replacement.

**Fix** `Supplants` compares the two. The new copy must have the old one's last entry, or be of the reign that deposed the old one's writer, with no accepted loss. So a primary can drop it too. The new test then showed that a second reseed replaced the branch, so that compares them as well.

**Rejected** Storing the source's reign in the branch. That is exact, but would have to wait for level 3.

**Test** `Reseed.KeepsTheOldCopyIfAnotherSourceFillsItWithLess`, and `DropsTheOldCopyThoughASwitchoverFollowsAtOnce`. Only the tester's scripts were seen to fail.

**Cost** After the reseed of a forked standby or of an unrelated cluster, the branch stays until an operator drops it or the disks need its room. Meanwhile another reseed keeps no copy of its own.
