# A write waited for DR behind a large reply

**Found by** a model testing the clients.

**Showed** `HARBOR.WAIT k 0`, a `GET` of 1 MiB and a `SET` in one pipeline: the `SET` did not run until DR answered.

**Cause** A log's queue stopped at 1 MiB of replies that were not taken, and none is taken behind a wait.

**Fix** Behind a wait, the connection's limit on unread replies and the node's budget apply instead.

**Test** `WaitTest.AWriteRunsBehindAWaitAndALargeReply`.

**Wrong guesses** None.

**Cost** None.
