# The simulator forgot a whole copy that it had seen on a disk

**Found by** a model running seeds: 102869 failed, just after the scrub's place went into the directory.

**Showed** "The extent that ends at 4 is not sealed with k+m whole copies", in the first takeover after `recover`.

**Cause** An error of the simulator. A holder had synced a block whose [answer was lost](simulator-took-a-lost-answer-for-a-lost-copy.md), and repair rightly kept its copy. The monitor saw that on the disk, but did not remember it. The disk was then wiped, and the next directory that named the extent was blamed.

**Fix** The monitor remembers what it has seen on a disk, as it does each answer.

**Test** `SyncedBlocks.ACopyThatWasSeenOnItsDiskStillCountsOnceThatIsWiped`. The seed failed before, and passed with only this change.

**Wrong guesses** None.

**Cost** None.
