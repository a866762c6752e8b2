# Writers stopped when compaction ran out of free levels

**Found by** a model filling a store of 100 million keys on a busy machine.

**Showed** One write took 142 s. A fill that was starved of CPU on purpose had writes of 4 to 16 s.

**Cause** New runs pile up above a sweep, whose slices queued behind those of the oldest runs. Once a sweep held level 1, level 0 could not be merged
until it ended, and flushes waited.

**Fix** Level 0 takes the run of level 1 along instead of waiting for it, and threads go to the smallest sweep first. A small run that no flush
overlaps gets a sweep of its own. This is the first part of a fix from [the work that did not land](../experiments/README.md), where it cut the
longest write of the starved fill to 1.8 and 6.6 s.

A smaller fill was run later: one log with `storage.flush_size=1MiB`, unpaced new keys for 150 s, and both sites on 3 cores of a busy machine. The slowest of 4.9 million writes took 0.27 s,
with no move and no unknown outcome. But so did the slowest of 0.2.0's 7.0 million, so that size does not show the fault, and only the unit test shows the fix.

**Test** `CrowdedTree.*`.

**Wrong guesses** That work also raised the number of levels from 64 to 112, for 0.7 to 1.8 s. It is left out, since every tree of 0.2.0 would have to
be rewritten to move down.

**Cost** None measured. A flush can still wait for the merge of level 0 itself.
