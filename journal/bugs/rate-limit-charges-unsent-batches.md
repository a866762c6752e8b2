# A rate limit charged for batches that were never sent

**Found by** a model, when another change shifted the timing of a simulated test.

**Showed** After a cut healed, a peer that was limited to 64 KiB/s got nothing for 12 s, of which only 5 s paid for bytes that had crossed the link.

**Cause** A batch was charged before it waited for its turn. If its conversation ended meanwhile, the debt stayed.

**Fix** Batches wait in line, and each is charged when its turn comes.

**Test** `Shipping.EntriesOfManySecondsEachPassARateLimitAndKeepToIt`, which failed on that timing.

**Wrong guesses** None.

**Cost** None.
