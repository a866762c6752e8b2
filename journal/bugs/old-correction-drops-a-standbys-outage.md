# An old correction of the clocks made a promotion drop the time since a boot

**Found by** a model testing the fixes to clocks.

**Showed** Both sites' dates had once stepped back an hour. DR booted, was promoted 50 s later, and served a key 36 s past its deadline.

**Cause** What the boot might have corrected was taken off the whole gap, even the part after the boot.

**Fix** It is taken only off the part before the boot.

**Test** `BootOfAStandby.CountsTheTimeSinceThoughBothSitesDatesOnceSteppedBack`.

**Wrong guesses** None.

**Cost** Nothing tells which side of the step was right, so keys are still late by the time from the last entry to the boot.
