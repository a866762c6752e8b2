# `promote` on the old primary deposed the healthy new one

**Found by** a model testing the operator's verbs.

**Showed** It needed no `--force`, and every write since the disaster read nil.

**Cause** Cause 1: only a standby looked for a live primary.

**Fix** A deposed cluster looks too. It takes no entries, so it is enough that a primary of its reign, or a later one, answers for every log.

**Test** `Promote.OfTheOldPrimaryIsRefusedBesideAHealthyNewOne` and `Promote.OfTheOldPrimaryIsRefusedEvenIfTheNewOneHasRemovedIt`.

**Wrong guesses** Asking only the clusters that probe it missed a primary that had run `peer remove`. It asks its own peers too.

**Cost** Up to 1.5 s more to promote a deposed cluster.
