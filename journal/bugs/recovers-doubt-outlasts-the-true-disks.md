# A doubt of `recover` outlasts the return of the true disks (open)

**Symptom.** Most of a site's disks are put back to an earlier time, and `recover --force` finds a log's later blocks on another node. It rightly keeps the log closed.
But when the true disks are back, a second `recover --force` leaves it closed, with "it has blocks that are later than the last directory that is left". No wrong answer was seen.

**Cause,** by reading. `Finder::WentBeyond` records its doubt without the copy that caused it. `HeedDoubt` ends only a doubt that has such a witness, as long as the directory is the same extent.
Without landing streams, the log's takeover had recorded the witness first. With them, it waits for its stream and records none.

**Fix.** None yet. Making the latest such copy the witness was tried. It ends the doubt, but the log still does not open, since one of its streams then reports a lost stripe. That stream probably ran on, on the disks that had been put back.

**Test.** `OpenBugOfLaterBlocks.ADoubtOfRecoverOutlastsTheReturnOfTheTrueDisks` is an expected failure.
