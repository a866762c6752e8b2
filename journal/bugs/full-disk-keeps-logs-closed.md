# A disk that filled up after a crash kept logs closed

**Found by** a model testing the disks.

**Showed** With one full disk of five, a `3x` log served no reads.

**Cause** Cause 13: a node answered no fence until it had written its journal into the copies.

**Fix** It serves those appends from memory, leaves the journal as it is, and tries again each second.

**Test** `FaultyDisk.AJournalThatCannotBeReplayedIsServedFromMemoryAndReplayedLater`.

**Wrong guesses** None.

**Cost** The journal's size in memory, until there is room.
