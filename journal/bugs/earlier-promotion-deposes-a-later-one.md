# An earlier promotion deposes a later one

**Found by** a model testing changes of role.

**Showed** as a promoted site being deposed by a primary that had only switched over and back before.

**Cause** Cause 5: reigns were ordered by era, which counts only the promotions that a cluster has heard of.

**Fix** They are ordered by stamp: the date, raised above every stamp that the cluster knows of. So a reign outranks its ancestors whatever the clocks say, and the date decides only between strangers.

**Test** `ReignNewsTest.ALaterPromotionOutranksSwitchoversThatItNeverHeardOf`, `Admission.OrderedStampsOutrankErasAndOldStampsDoNot`.

**Wrong guesses** Stored stamps need not grow along a history, so they cannot simply be compared. New ones have their top bit set, and old ones keep their order.

**Cost** A bit in stored stamps.
