# `rejoin` takes an unknown fork for position 0

**Found by** a model testing changes of role, and by another testing seeds and many handoffs.

**Showed** as exports that listed confirmed payments, which the primary held, as lost, and as one that missed a deletion.

**Cause** Cause 3: two logs with no remembered term in common were taken to fork at 0. A seed carried only one term, and a log keeps only 256 that are trimmed.

**Fix** A seed carries all of its source's terms. Where none is shared, the fork is known only to be below the oldest term that both could have. `rejoin` then needs `--reseed`, exports the entries above that bound, and for the rest the rows that differ, as uncertain.

**Test** `SeedWholeness.ItCarriesTheTermsFromBeforeIt`, `UnknownFork.RejoinExportsOnlyWhatThePrimaryLacks`, `History.AForkIsUnknownOnlyBelowWhatEitherHasForgotten`.

**Wrong guesses** Keeping each reign's last term for ever would leave gaps in a history, and the other side may have forgotten its own.

**Cost** A field in a directory's edits, and the wire. With an unknown fork, rows cannot show an overwritten value.
