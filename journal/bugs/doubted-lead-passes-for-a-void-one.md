# A doubting source's lead passed for a void one

**Found by** a model testing the fixes to clocks.

**Showed** Both sites lost power, and the primary booted a minute after DR. It was lost, and at the end of DR's trial every key gained the outage. All clocks were right.

**Cause** The lead, which lacked the doubt, was compared with the moment at which the log had opened. That put the last entry in the future.

**Fix** Only a lead from before the boot can be void.

**Test** `BootWithRightClocks.OfThePrimaryAfterItsStandbyCountsTheOutageAtAPromotion`.

**Wrong guesses** None.

**Cost** None.
