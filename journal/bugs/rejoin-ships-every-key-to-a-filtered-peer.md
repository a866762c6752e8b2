# `rejoin` shipped every key to a filtered copy

**Found by** a model testing the mirror.

**Showed** After a promotion, a cluster that was to get one prefix was reseeded with all keys.

**Cause** Cause 2: the primary's new entry for it had no filter.

**Fix** A new entry takes the copy's own filter. An empty cluster tells none, and must be added with `peer add`.

**Test** `test_a_rejoin_needs_the_primarys_trust_and_keeps_the_filter`.

**Wrong guesses** None.

**Cost** None.
