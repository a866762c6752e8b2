# A fenced primary served again after `accept-loss` had emptied its logs

**Found by** a model that tested the fence, before any release had it.

**Showed** a primary was cut off and fenced, and then lost its disks. After `accept-loss --empty`, it accepted 278 writes.

**Cause** A log gets one lease for nothing when it first binds a pact, since the pact cannot be armed before. The emptied log's directory had forgotten that it had bound this one.

**Fix** Only a log that was open before its node saw the pact gets that lease. What a directory lacks proves nothing.

**Test** `Fence.HoldsForALogThatHasLostItsDirectory`.

**Cost** A log that moves in the first half second of a pact may refuse commands until its node has a lease.
