# `recover` with an older copy of the file deleted logs

**Found by** a model testing the operator's tools.

**Showed** The file dated from before `nodes add`. A log that lay wholly on the new nodes was started empty, and its blocks were then deleted.

**Cause** Cause 14: `recover` knew only the nodes in the file.

**Fix** The nodes' rosters list every member. `recover` adds those that the file lacks, and asks them in turn.

**Test** `Witnesses.RecoverFindsTheNodesThatAnOlderFileLacks`.

**Wrong guesses** None.

**Cost** A member that was struck from the file by hand, and never evicted, counts as silent.
