# The simulator held a trim to a peer that had been removed

**Found by** a model running seeds: 50128 on 2a03f439.

**Showed** `a trim at its source covers 11, but only 10 is on k+m synced disks`. Entry 11 was written 80 ms after `peer remove` had finished.

**Cause** The simulator's, not Harbor's. Its monitor lets a peer go once the removal is on the disks. But a poll then asked the owner, which had not yet
heard from those disks, and took the peer back. The next poll came 250 ms later, after a rightful trim.

**Fix** A poll takes no peer that newer settings on the log's disks lack. Stored trims are checked as before.

**Test** That seed, on that commit: it fails, and passes with only this change.

**Wrong guesses** That the monitor learned of a removal only by polling.

**Cost** None.
