# A standby forgot how its date had compared with its source's

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** DR was two hours behind a right primary, was promoted, and booted with right clocks. New keys expired early by an outage that the promotion had left out.
Keys of a primary that was behind also expired early on a third site, if a boot put its clocks right, or put them ahead for some seconds.

**Cause** Only a primary stored how far its date was behind a peer's, and no correction applied to a stored lead.

**Fix** A standby stores that figure and its own steps with the lead. After a boot, the lead is lowered by the figure and by any step back since, and by as much as a peer then shows the date to be ahead.

**Test** `BootWithClocksBehind.OfAStandbyExpiresNothingEarlyAtARightBootAfterItsPromotion` and `BootOfAStandby.ExpiresNothingEarlyThoughItsSourceWasBehind`,
and `ExpiryStories.APeersDateCorrectsALeadFromBeforeTheBoot`.

**Wrong guesses** None.

**Cost** The directory gains a field. If it was the source that was ahead, the promoted site's outages count short by that much until it hears a peer.
