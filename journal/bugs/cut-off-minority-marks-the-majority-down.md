# Two cut-off nodes kept marking the other three down

**Found by** a model testing cuts within a site.

**Showed** Two of five `3x` nodes reached each other and etcd, but not the other three. In 80 s they marked those down 23 to 36 times, and the three lacked some logs in 30 to 68% of samples. No answer was wrong, and it ended with the cut.

**Cause** A node that is marked down returned once two of three pings were answered. It drew their targets with replacement, and afresh at each try, so one node in reach was soon enough. Then it accused the rest.

**Fix** It pings the first 32 members, and returns only if its side outnumbers those out of reach that are marked up. So the larger side always returns, and the smaller cannot once it has.

**Test** `CutOffMinority.*`. The first was expected to fail before.

**Wrong guesses** That the only rules were to demand most of all nodes, which keeps a healthy node down while half of the site is dead, or most of those that are up, which keeps the three down if the two accuse them first.

**Cost** Survivors that are marked down, and are outnumbered by dead nodes still marked up, wait for their hail. Above 32 nodes the first 32 are a sample, so a nearly even cut can be misjudged.
