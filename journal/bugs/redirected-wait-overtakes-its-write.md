# A redirected wait overtook its write

**Found by** a model testing the clients.

**Showed** node-redis sent a write and `HARBOR.WAIT` together, with an old map of slots. Both got `MOVED`, and it sent the wait again first. The caller got OK and 1 with the link cut, and promoted DR lacked the key.

**Cause** A wait behind a redirected write was redirected too, on the belief that a library keeps their order.

**Fix** Such a wait is an error. One that came after the write's `MOVED` had left is held for the rest of the second, and then redirected: some clients follow `MOVED` for each command, and would never get another answer.
That leaves a library that sends the two in separate packets, unawaited, and needs over a second to send the write again.

**Test** `RefusedWrite.IsNotOvertakenByAWaitThatIsRedirectedWithIt`, and `RedirectedWrite.*`.

**Wrong guesses** Two earlier fixes kept the redirection. The first hold made other callers of a shared connection time out, so a further request now ends it with the error.

**Cost** A wait that is pipelined with a write fails once when the log has moved, as `WAIT` did. With a map that stays old, each wait takes a second longer, or on a busy connection fails, until the client renews it.
