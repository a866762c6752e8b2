# A deposed primary serves old data

**Found by** a model testing changes of role.

**Showed** as old values and false nils from a primary that knew it was deposed.

**Cause** A deposed cluster served reads like any other, though nothing is shipped to it.

**Fix** Clients' reads get `CLUSTERDOWN` once it knows of a later reign, even if it cannot record that. A switchover's pause, exports and `verify` go on.

**Test** `ReignNewsTest.APrimaryThatHasHeardItServesNoReads`, `APrimaryThatCannotRecordItServesNoReadsEither` and `APausedPrimaryGoesOnServingReads`.

**Wrong guesses** None.

**Cost** An old primary serves no reads until it rejoins, nor in the moment of a switchover between the promotion and its becoming a standby.
