# A source kept its watermarks though the standby had lost a stream

**Found by** a model that tested real processes.

**Showed** Every copy of a stream's extents was removed, which is past the tolerance. The standby reported the loss, but the primary still showed watermarks over 326 keys that were gone, and could have trimmed them. 0.3.0 did the same.

**Cause** A sink told its source only of its own log's loss, or of a grant that a lander had voided. A log whose takeover waited for a lost stream did neither. Nor did an open one whose streams were all lost.

**Fix** A closed stream that has lost data answers a collection with its own kind of error. A takeover passes that on to the source. An open log [voids its grant](standby-forgets-or-misses-a-lost-stream.md).

**Test** `Landing.AWatermarkEndsWhenEveryStreamHasLostData`, which failed in both cases before.
