# A replaced primary confirmed in two ways through another peer

**Found by** a model that attacked the [fix for waits through a third site](wait-confirms-an-ended-era-through-a-third-site.md). 0.4.0 has both.

**Showed** One of two standbys is cut off and promoted, and the primary does not hear of it.

1. A wait that names the era and the other standby answers 1. `rejoin` then drops the write.
2. If the promoted site has a filter, replies and waits on other keys are still confirmed. A lock was granted at both sites.

**Cause** Only a receipt from the promoted peer could show that the era stands, and neither request asked for one.

**Fix** A wait with an era needs every awaited peer of its key, whether or not it names one. The docs promise that it confirms nothing in an ended era. Without an era, a named wait still speaks of that peer alone.

**Test** `ReplacedPrimary.AnswersNoWaitWithAnEraThoughItNamesTheOtherStandby`.

**What remains** The second case. To the old primary, a promotion behind a cut link is a cut link, and a filtered peer that is cut off must not delay other keys. So it cannot be stopped. A filtered peer only receives by default, and then deposes nobody, so the writes stay. `OpenBug.APrimaryConfirmsOtherKeysAfterAFilteredPeerIsPromoted` shows this.

**Tried** `promote` needed `--force` on a filtered copy whose primary awaited a peer with other keys. That stopped no confirmation, and it broke the promise that any awaited peer may be promoted: `ConfirmingStories.AStandbyThatNeedsNoForceHasEveryConfirmedReply` failed. It was undone.

**Cost** A wait with an era and a name answers 0 while another peer is down and not paused.
