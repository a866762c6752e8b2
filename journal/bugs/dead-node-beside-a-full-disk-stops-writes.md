# Writes got `OOM` for ten minutes if a node died beside a full disk

**Found by** the model whose [fix](restart-beside-a-full-disk-drops-history.md) caused it.

**Showed** History had filled one disk, and the others had room. When another node died, stripes needed the full disk, and no value was stored for ten minutes.

**Cause** Everything that cannot be undone counted the room of a dead node for ten minutes, in case it was restarting. The choice was between all history at once, and none.

**Fix** If a node has been down for 30 s and values are being refused, the disks count as tight. History then goes one stretch at a time, and after it any branch of a drill that is not small. That ends as soon as values fit again. All history at once still waits for ten minutes.

**Not chosen** Shedding history whenever one more loss would leave no room. One small disk would then set the length of the whole cluster's history.

**Test** `GivingWay.HistoryGoesSoonIfANodeDiesBesideADiskThatItHasFilled`.

**Cost** Writes still get `OOM` for those 30 s, and for moments whenever the disk fills again. A longer restart beside a full disk costs the oldest history. If another program filled the disk, it can cost all above the floor.
