# A step of the date after a measured outage shortened the next one

**Found by** a model, reading the code while it [replaced the settling of outages](../nobody-settles-an-outage.md).

**Showed** A key outlived an outage that a peer measured. The site's clocks were then set back by eight minutes, and it was off for ten with no witness. The key was served as if that had taken two.

**Cause** The bound ran by the dates from the key's first gap, though that had a length. So it included every step of the date since.

**Fix** It runs from the key's first gap that lacks a length.

**Test** `Gaps.AStepOfTheDateAfterAMeasuredOneDoesNotShortenTheNext`.

**Cost** If the clocks were behind between the two outages, and are right again after the second, the key now gives errors until an operator bounds that. The old rule served it, by luck of the same arithmetic. `BootWithClocksBehind.ExpiresNothingEarlyAtARightBootThoughThePeerHasGoneAhead` had expected that.
