# One failed read of a patched string reopened a log's state

**Found by** a model reading the limits that the journal listed.

**Showed** In a unit test, a flush failed at once when the table beneath a patch could not be read for a moment.

**Cause** The flush read that row as a client would, and a client's read is not tried again.

**Fix** It reads as a flush, which tries again for over a minute, as compactions do.

**Test** `FlushedRowsTest.AFlushOutlastsFailingReadsOfAPatchedRow`, which failed before.

**Wrong guesses** None.

**Cost** If the table stays unreadable, the state is reopened that much later, and writes may wait for the flush meanwhile.
