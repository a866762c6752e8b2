# An abandoned consistent promotion blocked the next one

**Found by** a model testing the changes of role.

**Showed** The cluster became a standby again with its cut still recorded. At the next disaster it could not be promoted, or went back to the old time.

**Cause** Cause 1: only two of the ways out of being deposed cleared the cut.

**Fix** `RoleChange` clears it with every other role, and one that an earlier release left on a standby is ignored.

**Test** `KilledPromotion.ThatWasGivenUpDoesNotBlockTheNext`.

**Wrong guesses** None.

**Cost** None.
