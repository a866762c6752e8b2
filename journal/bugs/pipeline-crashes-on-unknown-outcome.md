# A pipeline crashed the node that lost its log

**Found by** a model testing the clients, and one checking a record of requests.

**Showed** Clients pipelined writes and large reads, and the owner was paused for 2.5 s. It died of a segmentation fault after 1 to 27 pauses.

**Cause** Cause 12: `LogQueue::Recover` moved the work out of a job that had stopped early, and then returned at a later job whose outcome was
unknown. The emptied job stayed in the queue, and the next count of bytes followed its null list.

**Fix** The work is copied. On the same path, a refused job between those two was answered with errors that stood in the place of the first job's
remaining replies; it now waits its turn.

**Test** `LogQueueTest.AnUnknownOutcomeBehindAFullJobClosesAfterItsReplies` crashed without the fix, with no race.

**Wrong guesses** None.

**Cost** None.
