# A wait counts a peer known to hold other data

**Found by** a model testing losses of whole sites.

**Showed** as waits answering 1, and `status` saying "current", for a peer that the same `status` called a fork.

**Cause** Cause 4: the shipper refused the fork before it withdrew the watermark.

**Fix** A conversation that ends on a fork, on another cluster or on lost data withdraws the watermark.

**Test** `Confirmation.APeerThatTurnsOutToBeAForkCountsNoLonger`.

**Wrong guesses** Simply erasing it made the source forget what the standby had confirmed, so a standby that had lost its end opened without it (`PeersRemember.WhatEtcdNeverHeardOf` failed). The withdrawn position is kept for that question.

**Cost** None.
