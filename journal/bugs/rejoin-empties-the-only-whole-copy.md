# `rejoin --reseed` emptied the only whole copy

**Found by** a model testing the changes of role.

**Showed** `promote` left for later a log whose seed was unfinished. The old primary was then reseeded from it, and the log's keys were on neither site.

**Cause** Cause 2: a seed had a mark in etcd after any takeover, and `rejoin` never asked whether the primary was whole.

**Fix** The mark stays 0 until the seed is whole. `rejoin` requires every log of the primary to be whole, before it starts and again before it drops anything.

**Test** `Seeding.LeavesNoMarkThatWouldLetAPromotionPassOverIt` and `Rejoin.IsRefusedByAPrimaryWhoseSeedWasNeverFinished`.

**Wrong guesses** None.

**Cost** A seeded log that has not changed or moved since has no mark, so `promote` waits for it to open.
