# A deposed primary was promoted without `--force`

**Found by** a model that attacked the fixes to promotions.

**Showed** A primary heard that it was deposed, but not whom its successor awaits. Cut off again, it was promoted with no warning, though the successor may have confirmed writes with another peer.

**Cause** `promote` accepted a site's own word before it asked whether that word was of an earlier reign. With no word, as before `upgrade finalize`, it accepted any site.

**Fix** It asks for a later reign first. A deposed site with no word is refused too, and so is one that [a rival has stopped](a-sites-clocks-order-promotions.md).

The same model saw the first primary pass while two rivals had stopped each other. It had one rival's word that it was awaited, which says nothing of what the other has confirmed. That happened at both levels.
So a deposed primary that has none of its successor's entries is refused if it has any other peer.

**Test** `TwoPromotions*.ADeposedPrimary*`, `TwoPromotions.TheWinnerThatStoppedGoesOnOnlyByForce` and `StoppedRivals.*`. All failed before.

**Cost** A primary that a site of 0.4.0 has deposed always needs `--force`, and so does a deposed one with several peers.
