# A peer that replies did not wait for was promoted without a word

**Found by** a model that read 0.4.0's manual, which listed it as a limit.

**Showed** `promote --yes` took a peer that was paused, removed, fed only by a standby, or still catching up. The writes that had been confirmed without it were lost.

**Cause** Only the primary knew whom it awaited.

**Fix** The primary's word on that reaches every site, and each log of a standby knows what it must hold to have caught up. `promote` asks all sites in reach, and needs `--force` if the latest word speaks against its own.
[Who must hold a write](../who-must-hold-a-write.md) has the design, and shows why nothing can be done for a site that no news can reach.

**Test** `TwoStandbys.*`, `BehindARelay.*`, `ConfirmingStories.AStandbyThatNeedsNoForceHasEveryConfirmedReply`, and `test_a_peer_that_was_set_aside_needs_force_and_the_other_does_not`.

**Cost** It needs level 3. The last site of a chain always needs `--force`. `peer pause` waits up to 1.5 s for a site that is silent; `promote` does so beside its search for a live primary. Each change of peers makes a standby's logs bind new settings.
