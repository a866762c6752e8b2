# A wrong date on DR expired keys at a promotion

**Found by** a model testing clocks.

**Showed** The disaster took the primary, and the DR node that owned a log. DR's clocks were two hours ahead, or stepped there. `promote` then expired
confirmed keys that had an hour to live, and `SET NX` succeeded again. `status` said that DR was two hours behind.

**Cause** The measured lead of the log's time was only in its owner's memory. An heir fell back on the two sites' dates.

**Fix** The directory stores the lead whenever it moves by half a second, and an heir prefers it to dates that disagree. After a boot of the standby,
the earlier of the two counts, and the gap is doubted as before.

**Test** `Jump.OfTheStandbyExpiresNoKeyAtAPromotionThoughItsOwnerHasChanged`.

**Wrong guesses** None.

**Cost** A field at the end of a directory's state and of its edits. Without it, as in a log of 0.2.0 or in the first half second of a new copy, dates are
used as before.
