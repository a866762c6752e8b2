# Four losses in a backup's store were still mishandled

**Found by** a model that attacked the fixes to backups.

**Showed** Runs succeeded on a chain that had lost a whole round. A follower whose newest manifest was lost never stored again. `list` offered times of chains that an agent had found broken. A run at a lagging site succeeded while the default restore still chose such a chain.

**Cause** A seal named only the latest round that its own links to. A follower read the contents, which failed, before it looked for losses. A broken chain was recorded like any that had ended.

**Fix** A seal names all such rounds, or else has its manifest read. A follower looks for losses first. A break is noted in the index, and a run fails until its own chain has passed a broken one.

**Test** `DamagedBackups.ARunFailsUntilItsNewChainsHavePassedTheBrokenOnes`, `DamagedBackups.ALostRoundOfOneOfTwoAgentsIsNoticedAndItsTimesAreNotListed` and `DamagedBackups.AFollowerGetsPastTheLossOfItsNewestManifest`.
