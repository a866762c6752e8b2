# A standby forgot a loss that the scrub had found when its log moved

**Found by** a model testing the fix for [confirmations beside a known loss](standby-confirms-beside-a-known-loss.md).

**Showed** After one clean restart both sites were current again, while the same keys gave errors.

**Cause** Damage was known only in the owner's memory. A survey finds missing copies again, but not corrupt ones.

**Fix** The directory lists up to 64 suspect extents. The invariant: what one owner found unreadable is suspect to every heir, until that heir has checked it.
Having holders remember would not outlive their own restarts without a stored record on each.

**Test** `UsableCopy.AnHeirChecksWhatAnEarlierOwnerFoundUnreadable`.

**Wrong guesses** None.
