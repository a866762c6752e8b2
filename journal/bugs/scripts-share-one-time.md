# Scripts of one commit got the same `TIME`

**Found by** a model testing clients.

**Showed** A common rate limiter names each call by `TIME`. With a limit of 100, it admitted 1,341 of 2,000 calls.

**Cause** A script's `TIME` was its batch's, in whole milliseconds.

**Fix** The log's workspace hands each script that asks a later microsecond than the last. A script takes longer than that, so the time cannot run ahead for long. Deadlines keep the batch's millisecond.

**Test** `ScriptsTest.EachHasATimeOfItsOwn`.

**Cost** None.
