# A node whose path dropped large packets kept logs closed

**Found by** a model testing the core, with jumbo frames.

**Showed** It was marked down, marked itself up again, and was handed logs that it could not open.

**Cause** Cause 10: it proved that it reached others with a ping of a few bytes.

**Fix** That ping carries 16 KiB each way.

**Test** `CannotCallOut.ANodeWhosePathDropsLargeMessagesDoesNotReturnOnSmallOnes`.

**Wrong guesses** None.

**Cost** Three such pings for each try to return.
