# A node replaced in another rack left five blocks of a stripe there

**Found by** a model testing the upkeep.

**Showed** Status said whole. The loss of that rack made 24 stripes unreadable.

**Cause** Cause 10: repair refilled a node without a look at its domain, and nothing counted blocks by domain afterwards.

**Fix** Blocks beyond m in a domain are due to be moved, and a refill needs room in its domain.

**Test** `Margin.BlocksLeaveADomainThatHasComeToHoldMoreThanM`.

**Wrong guesses** None.

**Cost** Changing `domain` may move data.
