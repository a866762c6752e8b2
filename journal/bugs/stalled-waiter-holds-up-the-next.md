# A waiter that read no replies held up the next one's pop

**Found by** a model testing rights and limits.

**Showed** A job stayed in its list for 5 s beside a healthy worker.

**Cause** The first in line was woken, but its full output kept it from trying. It kept its place.

**Fix** A woken waiter that cannot try leaves the line, which wakes the next. It joins again when it next sleeps.

**Test** `BlockingOnASmallNodeTest.AWaiterThatReadsNoRepliesHoldsUpNoOther`.

**Cost** None.
