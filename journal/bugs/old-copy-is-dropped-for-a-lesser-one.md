# The copy from before a reseed was dropped for one that had less

**Found by** a model that tested the operator's tools on real processes, in two ways.

**Showed** The source was lost during a reseed. A lagging third site then finished the seed, or the empty standby was promoted and switched back. A node dropped the old copy, and with it the last of 46 and of 100 confirmed writes.

**Cause** Any whole copy counted as its replacement.

**Fix** `Supplants` compares the two. The new copy must have the old one's last entry, or a term of the reign against which the reseed exported its fork, with no accepted loss. So a primary can drop it too. The new test then showed that a second reseed replaced the branch, so that is refused before it changes anything.

**Wrong guess** At first nothing was stored, and any reign of the next era counted as the deposed primary's successor. An attacking model broke that both ways within ten minutes: with a rival of the same era, and with a switchover before the reseed. The branch now stores the source's stamp.

**Test** `Reseed.KeepsTheOldCopyIfAnotherSourceFillsItWithLess`, and `DropsTheOldCopyThoughASwitchoverFollowsAtOnce`. Only the tester's scripts were seen to fail.

**Cost** One field at level 3. The branch stays after an accepted loss, the reseed of an unrelated cluster, or that of a fork before `upgrade finalize`. It then goes when an operator drops it, or the disks need its room.
