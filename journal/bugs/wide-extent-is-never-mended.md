# An extent that kept its extra holders was not always mended

**Found by** a model testing [the fix for seals](sealing-deletes-intact-copies.md), before it was released.

**Showed** One bit was flipped in each of three copies, in different stripes, and the owner died. Every key read, but nothing was rebuilt, and `scrub` failed.

**Cause** Rebuilds waited until the extent was narrowed, and narrowing waited for k wholly intact copies.

**Fix** Repair rebuilds such an extent from all of its holders, and narrows it afterwards. The ledger keeps the two from running at once.

**Test** `Sealing.AnExtentThatNeedsEveryCopyToBeReadIsMended`, which failed before.

**Wrong guesses** Narrowing first, if the copies that stay can be read, fails when the damage is spread so that all are needed.

**Cost** None.
