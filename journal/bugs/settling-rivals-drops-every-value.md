# Settling the rival changes of a user could drop every value

**Found by** a model that ran 60,000 random stories of 16 steps on the rules in `user_rules.cc`. With two sites none left a user without a password, and with three 20 did. `users.pml` had two sites, and no step that settles.

**Cause** A command dropped the rivals that had lost, but wrote no change of its own if the field stayed as it was. Another site may meanwhile have replaced the winner that it relied on.

**Fixed: removals** `user remove` for a user that was already removed dropped its rivals under the earlier removal. If another site had added the user again, the user came back, perhaps with no password. It now writes a new removal whenever it drops anything. That left 4 stories of the 20.

**Other fields** One site kept A and dropped B. A second replaced A by C, heard of B, and kept B and dropped C. Once they met, no value was left. A user with no password or access cannot log in, and one with no value for confirming does not confirm.

**Fix** Settling only marks the losers as seen, in a bit of their rank that the choice of the winner ignores. The mark ends the warning. So only a new change drops a value, and settling changes the user at no site, whatever that hears later.

| Option | Why not |
| --- | --- |
| Write the winner again. | It would be a rival of changes that knew of it, so an old password could beat a new one. |
| Rank a seen loser below all other changes. | A change that never knew of it would beat it though less cautious, against the invariant in `user_rules.h`. |

**The cost** A seen loser comes into force if a site that never heard of it replaces the winner by a change of lower rank. So it would have without the settling, and `status` names that change. To be rid of a rival for good, give the field a new value.

**Tests** `UserRules.ARemovalThatSettlesARivalBeatsAnAdditionThatItHasNotHeardOf`, `TwoSitesThatSettleTheRivalsOfThreeLeaveAValue` and `ALoserThatWasSeenStillBeatsALessCautiousRivalWhichIsThenNamed` failed before their fixes.
`UserMerge` runs 3,000 seeded stories of 30 steps on three sites, and as many on four. The merge must be commutative, associative and idempotent, leave no field empty, and give the same user with and without a settling. The old rules broke the last of those at seeds 6 and 15.
`users.pml` still has two sites. It gained the old step as the weakening `DROPS_LOSERS`.
