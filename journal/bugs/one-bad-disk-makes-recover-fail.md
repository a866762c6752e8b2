# One bad sector made `recover` fail

**Found by** a model testing the disks.

**Showed** `recover` closed every log, and then failed on each run with an input/output error.

**Cause** Cause 13: any one node's failure to fence, list or read was thrown.

**Fix** Such a node counts as missing for that log, and the limit on missing nodes is checked again.

**Test** `Witnesses.RecoverGoesRoundACopyThatCannotBeRead`.

**Wrong guesses** None.

**Cost** None.
