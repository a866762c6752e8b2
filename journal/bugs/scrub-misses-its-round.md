# The background scrub missed old blocks under writes, and after handoffs

**Found by** two models, testing the storage and the disks.

**Showed** Flipped bits were still there after two and three periods.

**Cause** Cause 10: the scrub walked the extents in order of id, and so trailed the newest for ever. Each owner started at random. A holder that was
away for its turn was skipped.

**Fix** Each extent has a fixed turn in the period, by the cluster's steady time. Three nodes remember how far the round has come, and a new owner
makes up the turns since. Unchecked copies are asked for again.

**Test** `ScrubRound.*`.

**Wrong guesses** A place in the directory would change a stored format. Going back a fixed time at each takeover repeats work, and misses longer
gaps.

**Cost** A new message, `repair.place`. It missed the turns of a whole site's outage, and [has given way](scrub-forgets-an-outage.md) to a place in the directory.
