# A deleted copy's file could hide from the sweep

**Found by** a model looking into old directory files that once outlived the sweep of orphans. That run was not repeated, so it may have had another cause.

**Showed** In simulations of one disk, a log's file stayed after its deletion, unlisted and uncounted, until the node restarted. A directory's takes the same path.

**Cause** A node remembers deleted copies, to refuse late appends, and its listing skipped their files. But such a file can exist: a journal that is replayed late writes it again,
and a node that has not yet managed to list its disk confirms a deletion and removes nothing.

**Fix** The listing takes in every file that it finds, so the next sweep deletes it.

**Test** `FaultyDisk.ADeletedCopyThatALateReplayBringsBackCanBeSwept`, `FaultyDisk.ACopyThatWasToGoBeforeTheDiskCouldBeListedCanBeSwept`.

**Wrong guesses** None. By the code, a sweep also leaves evicted nodes alone, and copies of an epoch later than its own. Both are meant.

**Cost** None.
