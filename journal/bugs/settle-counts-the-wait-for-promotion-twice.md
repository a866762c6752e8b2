# settle-outage counted the wait for a promotion twice

**Found by** a model testing the fixes.

**Showed** Both sites lost power, and DR was promoted 40 s after its boot. With `--outage 39s`, a lock of 70 s was gone at 42 s.

**Cause** The log's time had already run on by what DR's owner saw pass, and the operator's length came on top.

**Fix** A gap records that stretch, and it is taken off. The length now always means from the last write until writes began again.

**Test** `Gap.CountsTheWaitForAPromotionOnce`.
