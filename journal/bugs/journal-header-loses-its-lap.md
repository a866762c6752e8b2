# A damaged first sector lost all of a journal's appends

**Found by** a model testing the disks.

**Showed** With two other disks lost, 200 acknowledged keys were gone.

**Cause** Cause 13: groups were found by the lap in the first header, and the file was then blanked.

**Fix** If that header is lost, replay takes the intact groups of any lap. A start blanks the part by which a file has outgrown its size too.

**Test** `FaultyDisk.AnyDamageToTheJournalsFirstSectorLosesNoLaterAppend`.

**Wrong guesses** None.

**Cost** Such a replay may bring back a deleted copy, which the sweep removes.
