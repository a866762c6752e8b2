# Blocks whose scrub fell due while a whole site was off waited for the next period

**Found by** a model fixing [the scrub's round](scrub-misses-its-round.md), which left it open.

**Showed** After an outage of half a period, 8 of 17 extents were not checked in that period.

**Cause** Three nodes remembered how far the round had come, but only in memory. When all had restarted, the round went on from the present.

**Fix** The log's directory records the place, at most every 10 s. A new owner makes up all turns since, for up to one period. That replaces the three nodes, and their message.

**Test** `ScrubOfASite.MakesUpTheTurnsThatFellDueWhileItWasOff`, which failed before.

**Wrong guesses** A file on each of the three nodes would change no stored record. But which three they are depends on who is up, and that differs while a site boots.

**Cost** The directory's snapshot and edits gain a field at their ends. Where it is missing, the round goes on from the present, as it did. A log commits a small edit after a turn, and an heir repeats up to 10 s of turns.
