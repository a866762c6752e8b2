# A void lead fell back on the primary's wrong date

**Found by** a model testing clocks.

**Showed** The primary was two hours behind when it was lost. DR booted a minute behind, and its promotion expired keys two hours early.

**Cause** The stored lead put the last entry in the future, so the two sites' dates were compared instead, though they were known to differ.

**Fix** Such a gap is doubted, but never believed. The log counts only the time since the boot.

**Test** `BootOfAStandby.ALittleBehindDoesNotFallBackOnThePrimarysWrongDate`.

**Wrong guesses** Leaving out what the log was ahead of its date would miss a log whose time was behind too.

**Cost** If it was the standby that had been ahead, keys are late by the time from the last entry to the boot. The directory gains a field.
