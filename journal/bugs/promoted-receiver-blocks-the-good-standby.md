# A promoted receiver made the good standby need `--force`, and could not rejoin

**Found by** models testing the fixes to promotions. The fix that made receivers caused both.

**Showed** After a test promotion of a filtered peer, `promote` on the whole standby said that it was no peer of that one. And `rejoin` was refused in both directions.

**Cause** A site took any word of a later reign on who is awaited, even a receiver's. And the receiver's reign outranked that of the primary, which never hears of it.

**Fix** A receiver's own word counts only where its reign is followed. `rejoin` has a receiver renounce its own reign, and store that, so that its own peers cannot tell it of that reign again. It is still refused if the receiver knows of another cluster's later promotion.

**Test** `test_a_promoted_receiver_does_not_discredit_the_awaited_standby`, `test_a_promoted_filtered_peer_can_rejoin`, `Receiver.*`, and `RECEIVER` in `roles.pml`.

**Wrong guesses** An earlier fix gave the primary a new reign. That outranked real promotions, and was undone.

**Cost** A field in the settings. A cluster that followed the renounced reign must be emptied.

**Attacked** A model found that a renounced reign came back from a follower if it was not stored: before `upgrade finalize`, or after a second drill. It could then depose the real primary. `rejoin` now refuses in those cases if the receiver has peers of its own. `Renouncing.*` shows that, but was not run without the fix. A follower that was removed but not emptied can still bring the reign back.
