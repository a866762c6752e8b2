# One closed log with no mark blocks the promotion of all (open)

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a standby's log could not be taken over, and its mark in etcd was set to 0. `promote` promoted no log. With a mark of 1 it promoted the other.

**Cause** Only the mark says that a closed log was ever filled, and as a primary an unfilled log would answer nil. A mark is 0 until seconds after a log is first whole.

**Fix** Not tried, for lack of time. The log would have to learn, when it opens, that it was promoted unseen, and give errors if it is empty. Until then, start the nodes that it waits for.

**Test** `OpenBug.AClosedLogWithNoMarkBlocksThePromotionOfAll`, expected to fail.

**Wrong guesses** None.

**Cost** None.
