# A consistent promotion that could not export left DR unpromotable

**Found by** a model testing the second round of fixes.

**Showed** Every copy of an extent after the cut had rotted. `promote --consistent` recorded its cut and failed in the export, each time. Plain
`promote`, which would have worked before, was refused. No log could take writes.

**Cause** Any recorded cut barred a plain promotion, though entries are dropped only after the export.

**Fix** `promote --force` gives the cut up, if the record of the change shows that no log has been told to drop entries. It takes the flag because the
export then lists writes that are kept.

**Test** `KilledPromotion.ThatHasDroppedNothingYieldsToAForcedPlainOne` and `KilledPromotion.ThatHasBegunToDropEntriesRefusesAForcedPlainOne`.

**Wrong guesses** The first fix of a failing export forgave unreadable rows only.

**Cost** None.
