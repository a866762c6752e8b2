# A replaced primary confirmed in two ways through another peer

**Found by** a model that attacked the [fix for waits through a third site](wait-confirms-an-ended-era-through-a-third-site.md). 0.4.0 has both.

**Showed** One of two standbys is cut off and promoted, and the primary does not hear of it.

1. A wait that names the era and the other standby answers 1. `rejoin` then drops the write.
2. If the promoted site has a filter, replies and waits on other keys are still confirmed. A lock was granted at both sites.

**Cause** Only a receipt from the promoted peer could show that the era stands, and neither request asked for one.

**Fix** One rule: whatever speaks for an era needs a new receipt from every awaited peer that could end it. So a wait with an era needs them all even if it names one, and a filtered peer that may lead is awaited for all keys.
A filtered peer only receives by default. Its promotion then ends no era and drops none of the primary's writes, so it still delays only its own keys.

**Tried before** The first half was once taken out, because such a wait answers 0 while another peer is down. But its 1 was false. A wait that names only a peer keeps its meaning.
And `promote` once needed `--force` on a filtered copy. That stopped no confirmation, and broke the promise that any awaited peer may be promoted.

**Test** `ReplacedPrimary.*`, of which two failed before, and `ended_era` in `awaiting.pml`.

**Cost** Those waits answer 0, and those replies are `UNCONFIRMED`, until the peer that is down returns or is paused.
