# A wait counts the dead site after a promotion

**Found by** a model testing the clients.

**Showed** as `HARBOR.WAIT` answering 1 just after a promotion, with the only other site destroyed.

**Cause** Cause 4: a standby's watermark for its source outlived the promotion.

**Fix** Clients see no watermark from the moment that a log binds a new era, until its shippers have been replaced and its watermarks dropped. A primary counts only a peer that is a standby.

**Test** `Confirmation.APromotedLogCountsNoPeerFromBefore`.

**Wrong guesses** Erasing the watermarks alone would race with a probe in flight.

**Cost** After a promotion, each peer is asked once more before it counts.
