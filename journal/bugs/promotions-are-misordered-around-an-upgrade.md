# Around an upgrade, an earlier promotion deposed a later one

**Found by** a model testing the fixes to promotions.

**Showed** The old primary's clocks had been ten minutes slow. A promotion on a site that was not finalized beat a later one on a site that was. With all finalized after a switchover on 0.4.0, chance decided. Confirmed writes were lost, and 0.4.0 passes both cases.

**Cause** [Ordering promotions by the logs' time](a-sites-clocks-order-promotions.md) made a second scale of stamps, which can be behind the date.

**Fix** That mechanism had been patched three times, and is gone. A stamp is now the one before, plus the age of that reign. So it is never behind a known stamp. No site has an age until the primary is finalized, and the first comes from the date of the first standby that asks.

**Test** `Promote.IsOrderedWhileOnlyOneStandbyIsFinalized`, `Promote.IsOrderedAfterAReignThatWasStampedBeforeTheUpgrade`, and `stamps.pml`.

**Wrong guesses** The first age came from the primary's own date. A standby without an age was then on another scale again. `PRIMARYS_DATE` in the model shows that.

**Cost** A field in the settings, which changes once or twice in each reign and after each boot of a site. Every 2 s one node asks each other site for its ages.
