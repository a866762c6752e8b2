# A suspended promotion outlived a later one

**Found by** a model testing the operator's verbs.

**Showed** It went on after a second disaster, took the cluster back to the first one's time, and deposed the healthy primary without `--force`.

**Cause** Cause 1: it took any deposed cluster for its own, and looked for a live primary only once.

**Fix** [Each step is signed](held-up-rejoin-empties-the-primary.md). It also looks for a primary again before a step, if the last look is over 10 s old.

**Test** `HeldUpPromotion.ThatIsConsistentDoesNotOutliveALaterOne` and `HeldUpPromotion.LooksAgainForAPrimaryThatHasComeBack`.

**Wrong guesses** None.

**Cost** A promotion that takes over 10 s may spend 1.5 s more on a silent primary, up to twice.
