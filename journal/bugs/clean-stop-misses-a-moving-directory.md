# A clean stop recorded no ends while a directory was being written

**Found by** a model fixing [a clean stop under load](clean-stop-under-load-leaves-a-log-waiting.md).

**Showed** In a simulation, a `3x` site stopped while a log's directory moved to a new extent, or just after an heir had moved the pointer. With one node left off, the log did not open. A stopping site makes both likely, since holders go away and logs change hands.

**Cause** The owner knew the end of only the extent that it was writing, which the pointer might not name yet. An heir recorded ends only once its log was open.

**Fix** The owner records the end of whichever extent the pointer names. A move commits its edits last, so that this end never includes an edit that the owner has not applied. An heir that stops, or runs out of nodes, after moving the pointer records the ends of its new extents.

**Test** `CleanStop.ALogWhoseDirectoryIsMovingOpensWithANodeMissing` and `CleanStop.AnHeirThatCannotFinishItsTakeoverRecordsTheEnds`, which stop at each message. Both failed before.

**Wrong guesses** None.

**Cost** None.
