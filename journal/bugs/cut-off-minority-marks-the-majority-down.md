# Two cut-off nodes keep marking the other three down (open)

**Found by** a model testing cuts within a site.

**Showed** Two of five `3x` nodes reached each other and etcd, but not the other three. In 80 s they marked those down 23 to 36 times, and the three lacked some logs in 30 to 68% of samples. No answer was wrong, and it ended with the cut.

**Cause** A node that is marked down returns once two of three pings are answered. It draws their targets with replacement, and afresh at each try, so one node in reach is soon enough. Then it accuses the rest.

**Fix** None, and none was built. Two simple rules each look worse. Demanding most of all nodes keeps a healthy node down while half of the site is dead.
Demanding most of those that are up keeps the three down for the whole cut, if the two accuse them first. Stopping the cut-off nodes ends it.

**Test** `OpenBug.TwoCutOffNodesKeepMarkingTheOtherThreeDown` is expected to fail.

**Wrong guesses** None.

**Cost** None.
