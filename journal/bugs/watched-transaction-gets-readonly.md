# A watched transaction got `READONLY`, and Glide repeated it unguarded

**Found by** a model testing clients.

**Showed** The sites switched over and back between a `WATCH` and its transaction. Glide sent the transaction again, and overdrew an account.

**Cause** Harbor hid `MOVED` and `CLUSTERDOWN` from a watched transaction, but libraries retry `READONLY` too.

**Fix** One list names the errors that are retried. A watched transaction is queued whatever the role, and its `EXEC` gets `EXECABORT`.

**Test** `AbortedMultiTest.AWatchedOneGetsNoReadOnly`.

**Cost** None.
