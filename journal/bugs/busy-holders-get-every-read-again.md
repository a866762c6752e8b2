# When all holders were busy, every cold read was hedged

**Found by** counting calls on an overloaded network.

**Showed** Hedges made three times as many calls as the reads themselves.

**Cause** Early hedges had a budget and followed the usual reply. After a fixed 100 ms, every read was hedged without either.

**Fix** That time now follows the usual reply too.

**Test** `SmallReads.AreNotAllHedgedWhenAllHoldersAreSlow`, which fails without the fix.
