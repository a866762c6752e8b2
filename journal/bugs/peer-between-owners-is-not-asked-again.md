# A takeover gave up at once on a peer whose log was between owners

**Found by** a model testing takeovers.

**Showed** A primary whose disks had lost their last moments started just as DR's owner died. It answered the old value of a confirmed write, though DR served the new one 0.6 s later.

**Cause** A takeover gives its peers a second, but asked each only once.

**Fix** Within that second it asks again 100 ms after a try that failed, and 250 ms after one that is still unanswered.

**Test** `LostTail.APeerIsHeardThoughItsOwnerDiesAsItIsAsked`, which failed before.

**Wrong guesses** None.

**Cost** If a log's holders have all restarted and a peer is down, its takeover waits the whole second, even if the peer's hosts refuse connections.
