# Two drains at once stopped all writes

**Found by** a model testing the operator's verbs.

**Showed** Both passed the check, and left a `3x` cluster two serving nodes.

**Cause** Cause 1: the drain committed against its own node's record alone.

**Fix** It commits against every member's record, and checks again if one has changed.

**Test** `Duties.OfTwoDrainsThatLeaveTooFewNodesOneIsRefused`.

**Wrong guesses** None.

**Cost** None.
