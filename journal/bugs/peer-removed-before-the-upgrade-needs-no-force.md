# Around an upgrade, a peer that was not awaited needed no `--force`

**Found by** two models testing the fixes to promotions.

**Showed** Three kinds of peer were promoted without their primary's confirmed writes: one that was removed on 0.4.0, any paused or removed one before `upgrade finalize`, and one that was still catching up when the sites were finalized.

**Cause** A site asked its source who is awaited only once it had some word of that, and there was none below level 3. The first word then took every unpaused peer to have been awaited always.

**Fix** A primary that stores no word makes one from its settings. A standby without a stored word always asks its source. Below level 3 its nodes keep the answer in memory, and pass it to each other. The first stored word gives every peer the log's end as its goal.

**Test** `Levels.APeerThatWasRemovedBeforeTheUpgradeNeedsForce` and `TwoStandbysBeforeFinalizing.*`.

**What remains** Nothing may be stored before `upgrade finalize`. Until then a site forgets the word if all its nodes restart out of reach of the others, and it has no goal while it catches up.

**Cost** Until then, a few more small calls every 2 s.

**Attacked** A model found two more cases. One was [a deposed primary](deposed-primary-needs-no-force.md). The other is open, and this fix caused it: if a primary goes back to 0.4.0 and then resumes a peer, that peer keeps the unstored pause, and wrongly needs `--force`. `OpenBugOfPauses.*` shows this.
No answer of 0.4.0 tells of a pause, so the only sign would be that entries arrive. But they also do from a relay, or from a log that has yet to bind the pause. Ending a pause by that could lose confirmed writes to spare an operator `--force`, so we did not build it.
