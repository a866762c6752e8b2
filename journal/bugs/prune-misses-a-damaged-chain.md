# `prune` overlooked a damaged chain, and deleted the last times that could be restored

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** Log 0 had a new base, and log 1's only chain had lost a pack. `prune` dropped log 0's old chain, and then no time could be restored.

**Cause** It read back only the chains that took another's place.

**Fix** It finds the default point, and reads back every whole chain that stays, in all logs.

**Test** `PruningBackups.DamageInALogThatDropsNothingStopsItToo`, which failed before.

**Cost** A prune that drops a chain reads as much as `verify`.
