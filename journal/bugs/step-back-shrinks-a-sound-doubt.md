# A step back shrank a doubt that had not rested on the wrong clocks

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** A site booted with right clocks, which went ahead and came back within its trial. Keys were late by the outage. So they were if DR booted ahead, inherited a right doubt, and was corrected after its promotion.

**Cause** Every step back was taken for the correction of the boot that had caused the doubt.

**Fix** A term records how far the date is ahead of what its doubt needs. A step back uses that up first. Another boot voids it.

**Test** `BootWithRightClocks.CountsTheOutageThoughTheClocksGoAheadForAWhile` and `BootOfAStandby.AheadKeepsItsSourcesOutageWhenItIsCorrectedAfterAPromotion`,
and `ExpiryStories.AStepAheadBeforeAPromotionIsUndoneWithoutHarm`.

**Wrong guesses** Judging by the term before the boot would expire keys early, if its date was behind.

**Cost** `Term` gains a field.
