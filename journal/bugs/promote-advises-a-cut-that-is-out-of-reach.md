# `promote` advised a cut that was out of reach

**Found by** a model testing the operator's verbs.

**Showed** After a loss in an interrupted consistent promotion, `promote` advised `--consistent`, which advised `--force`.

**Cause** Only a forced run looked at whether the cut could still be made.

**Fix** Every run looks, and both refusals give the same advice.

**Test** `InterruptedCut.CanBeGivenUpOnceALossHasPutItOutOfReach`, whose new check failed before.

**Wrong guesses** None.

**Cost** None.
