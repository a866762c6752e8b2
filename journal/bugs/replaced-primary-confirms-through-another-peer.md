# A replaced primary still confirms in two ways through another peer (open)

**Found by** a model that attacked the [fix for waits through a third site](wait-confirms-an-ended-era-through-a-third-site.md). 0.4.0 has both.

**Showed** One of two standbys is cut off and promoted, and the primary does not hear of it.

1. A wait that names the era and the other standby answers 1. `rejoin` then drops the write.
2. If the promoted site has a filter, replies and waits on other keys are still confirmed. A lock was granted at both sites.

**Cause** Only a receipt from the promoted peer could show that the era stands, and neither request asked for one.

**The first case** A fix was built: a wait with an era needed every awaited peer, even if it named one. Such a wait then answered 0 while any other peer was down, which breaks programs that follow the manual, and an existing test. A named wait speaks of that peer alone, so it was taken out. `OpenBug.AWaitThatNamesAPeerSucceedsInAnEraThatAnotherHasEnded` shows this.

**The second case** To the old primary, a promotion behind a cut link is a cut link, and a filtered peer that is cut off must not delay other keys. So it cannot be stopped. A filtered peer only receives by default, and then deposes nobody, so the writes stay. `OpenBug.APrimaryConfirmsOtherKeysAfterAFilteredPeerIsPromoted` shows this.

**Tried** `promote` needed `--force` on a filtered copy whose primary awaited a peer with other keys. That stopped no confirmation, and it broke the promise that any awaited peer may be promoted: `ConfirmingStories.AStandbyThatNeedsNoForceHasEveryConfirmedReply` failed. It was undone.
