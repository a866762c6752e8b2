# A reseed beside a `switchover` or `promote` made an empty primary

**Found by** a model testing the operator's verbs.

**Showed** The reseed emptied the standby between the checks and the promotion. Every confirmed key read nil, and the only whole copy was deposed.

**Cause** Cause 1: the logs were checked once, before anything kept other commands off them.

**Fix** [Each step is signed](held-up-rejoin-empties-the-primary.md). Both verbs sign the standby first, which makes a version of the settings that fences
earlier requests to go back, and check its logs after that.

**Test** `HeldUpSwitchover.NeverPromotesAStandbyThatWasEmptied` and `HeldUpPromotion.NeverMakesAPrimaryOfAnEmptiedCopy`.

**Wrong guesses** None.

**Cost** None.
