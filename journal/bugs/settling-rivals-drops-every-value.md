# Settling the rival changes of a user can drop every value (open for three sites)

**Found by** a model that ran 60,000 random stories of 16 steps on the rules in `user_rules.cc`. With two sites none left a user without a password, and with three 20 did. `users.pml` has two sites, and no step that settles.

**Cause** A command drops the rivals that have lost, but wrote no change of its own if the field stayed as it was. Another site may meanwhile have replaced the winner that it relied on.

**Fixed: removals** `user remove` for a user that was already removed dropped its rivals under the earlier removal. If another site had added the user again, the user came back, perhaps with no password. It now writes a new removal whenever it drops anything. That left 4 stories of the 20.

**Open: other fields** One site keeps A and drops B. A second replaces A by C, hears of B, and keeps B and drops C. Once they meet, no value is left. A user with no password or access cannot log in, and one with no value for confirming does not confirm.

To write the winner again would make it a rival of changes that knew of it, so an old password could beat a new one. A fix may have to mark losers as seen, and keep their values.

**Tests** `UserRules.ARemovalThatSettlesARivalBeatsAnAdditionThatItHasNotHeardOf` failed before the fix. `OpenBug.TwoSitesThatSettleTheRivalsOfThreeCanDropEveryValue` is expected to fail.
