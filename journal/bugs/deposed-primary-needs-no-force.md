# A deposed primary was promoted without `--force`

**Found by** a model that attacked the fixes to promotions.

**Showed** A primary heard that it was deposed, but not whom its successor awaits. Cut off again, it was promoted with no warning, though the successor may have confirmed writes with another peer.

**Cause** `promote` accepted a site's own word before it asked whether that word was of an earlier reign. With no word, as before `upgrade finalize`, it accepted any site.

**Fix** It asks for a later reign first. A deposed site with no word is refused too, and so is one that [a rival has stopped](a-sites-clocks-order-promotions.md).

**Test** `TwoPromotions*.ADeposedPrimary*` and `TwoPromotions.TheWinnerThatStoppedGoesOnOnlyByForce`. All three failed before.

**Cost** A primary that a site of 0.4.0 has deposed always needs `--force`.
