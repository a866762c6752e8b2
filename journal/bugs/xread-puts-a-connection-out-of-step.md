# One `XREAD` got two replies

**Found by** a model testing clients.

**Showed** `XREAD` of two streams, one with a large message, raced with a `SET` of the other key. It was answered twice, so each later command got the reply of the one before.

**Cause** A read that meets a large row runs again on a thread, at a later state. It kept the ids from its first run, and so skipped its check of types. The error was then appended to half of a reply.

**Fix** A read that runs again starts from its plan. For the whole kind, `Call::Run` takes back what any command has written when it is rejected, in scripts too.

**Test** `CallTest.ARejectionTakesBackHalfOfAReply`.

**Cost** None.
