# Scripts of one commit got the same `TIME`

**Found by** a model testing clients.

**Showed** A common rate limiter names each call by `TIME`. With a limit of 100, it admitted 1,341 of 2,000 calls.

**Cause** A script's `TIME` was its batch's, in whole milliseconds.

**Fix** The node gives each `TIME` a later microsecond than the last. A script takes longer than that, so the time cannot run ahead for long. Deadlines keep the batch's millisecond.

**Test** `ScriptsTest.EachHasATimeOfItsOwn`.

**Cost** None.

**What the fix broke** At first only the log's turn counted microseconds, so a read after a write saw time go back. A model found that. `ScriptsTest.TimeDoesNotGoBackAfterOne` checks it.

A model then found equal and falling times in a batch that lasted over 250 ms, whose old date passed for clocks that had been set back. Only the node's date at a request's arrival now decides that: `ShownTime.GoesBackWithTheClocksButNotForAnOldBatch`.

A `TIME` that was pipelined behind a script ran as soon as it was parsed, so it was the earlier of the two. A model saw that in 100 of 100 tries, and in 3 on 0.4.0. The same held inside `MULTI`.
It now waits for the connection's earlier commands, and keeps its place in a transaction: `ScriptsTest.ATimeThatIsSentWithOneKeepsItsPlace`, which failed before. The commands behind such a `TIME` wait with it, for about one commit.
