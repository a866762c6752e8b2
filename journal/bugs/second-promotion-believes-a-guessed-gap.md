# A second promotion believed a guessed gap

**Found by** a model testing the fixes to clocks.

**Showed** The primary was two hours behind. DR booted a minute behind, was promoted, and was lost within its trial. The third site then expired keys two hours early.

**Cause** The doubt was shipped in the term, but only DR's directory said that it was never to be believed.

**Fix** The term says so too, and so does the time that a source tells.

**Test** `BootOfAStandby.LeavesAGuessedGapUnbelievedByTheNextPrimaryToo`.

**Wrong guesses** None.

**Cost** Each gains a field. Keys written during such a doubt [lived longer by the gap](guessed-gap-lengthens-new-keys.md).
