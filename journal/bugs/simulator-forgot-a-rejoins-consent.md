# The simulator called a reseed's answer stale

**Found by** a model running seeds: 116555 on ad6a3b2.

**Showed** `a stale answer at 0, after 449 was promised`, from a cluster that `rejoin --reseed` had rightly emptied.

**Cause** The simulator's, not Harbor's. Its operator lets a ledger go back from the start of a `rejoin` until the cluster is next a standby. A killed
run's last commit arrived just after the next run had begun, and ended that run's allowance.

**Fix** The allowance is given again when the cluster is deposed while a `rejoin` of it runs. It ends as before, so nothing else is excused.

**Test** That seed, on that commit: it fails, and passes with only this change.

**Wrong guesses** None.

**Cost** None.
