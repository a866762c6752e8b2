# `promote` takes a primary's pause for its death

**Found by** a model testing three sites.

**Showed** `promote` on a third site, without `--force`, succeeded during a healthy switchover. It deposed the heir, and writes that the heir had confirmed read nil. The handoff of a primary's only log did the same.

**Cause** The question for a primary had two answers, a name or none. A pause, a log between owners and silence all gave none. The command stopped at the first such round, and trusted it for 10 s.

**Fix** The answer now also tells of a switchover, or of a log between owners or roles. A third site is refused during a switchover, since its promotion would not void that. The switchover's own two sites wait it out, and any site waits for a log to find its owner. A quick "no" is asked again before the crown. A relay passes the question on even if it is unwell or behind, and asks the primary that it knows of.

**Test** `PromoteInASwitchover.*`, `Promote.WaitsForTheOnlyLogOfALivePrimaryToChangeHands`, `Crowd.OnThreeHealthySitesDeposesNobodyAndCopiesOnlyFromThePrimary`, and `PAUSE_IS_DEATH` in `sites.pml`.

**Cost** If some of the primary's nodes answer but it cannot serve, `promote` takes about 6 s, where it took up to 1.5 s. A silent site still costs 1.5 s.
