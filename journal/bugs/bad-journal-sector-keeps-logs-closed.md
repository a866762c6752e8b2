# An unreadable sector in a journal kept logs closed

**Found by** a model testing the disks.

**Showed** After a restart, no log of a `3x` cluster opened, and `status` waited for a node that was up.

**Cause** Cause 13: the replay gave up at the first error, and so never overwrote the sector.

**Fix** A page counts as lost once it has failed eight times while the disk read others. `status` names a disk whose journal cannot be read at all.

**Test** `FaultyDisk.AnUnreadableSectorOfTheJournalLosesOnlyItsOwnAppendsAndIsMended`. `FaultyDisk.ErrorsThatPassLoseNothingFromTheJournal` guards the
fix.

**Wrong guesses** One try is not enough: the journal is blanked next, so a passing error would lose appends.
Nor can another page of the same file vouch for the disk: two seeds broke them all. The identity file is read the same way.

**Cost** None.
