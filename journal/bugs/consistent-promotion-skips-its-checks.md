# A resumed consistent promotion promoted emptied logs

**Found by** a model testing the operator's verbs.

**Showed** It was killed, a reseed was killed after emptying the cluster, and its rerun made an empty primary.

**Cause** Cause 1: the checks were skipped while a cut was recorded, and `rejoin` cleared that only at its end.

**Fix** The logs are always checked, and `rejoin` clears the cut in its first step. While any log may have been told to go back, `promote` leaves none for
later.

**Test** `KilledPromotion.IsNotFinishedOnLogsThatWereEmptiedSince`.

**Wrong guesses** None.

**Cost** None.
