# A restart forgot a peer's right date

**Found by** a model testing the fixes to clocks.

**Showed** Both sites booted, the primary two hours ahead. They talked, the link was cut, and the primary's nodes restarted. At the end of the trial, keys with an hour to live were gone.

**Cause** The date of a peer on trial was kept only in memory.

**Fix** A log stores that date if it is the earlier, and uses it while no peer is heard.

**Test** `BootWithClocksAhead.RemembersThroughARestartWhatAPeerOnTrialTold`.

**Wrong guesses** Lowering the term's doubt at once would take the error off again when the trial ends or the date is corrected.
Keeping the date for one boot only still lost the keys, since a restart of all nodes on trial counts as another.

**Cost** The directory gains a field. If a second boot in the doubt puts the clocks right, and no peer answers, keys are late by at most the outage.
