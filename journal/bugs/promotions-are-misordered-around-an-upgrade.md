# Around an upgrade, an earlier promotion can depose a later one (open)

**Found by** a model testing the fixes to promotions.

**Showed** The old primary's clocks had been ten minutes slow. A promotion on a site that was not finalized beat a later one on a site that was. With all finalized after a switchover on 0.4.0, chance decided. Confirmed writes were lost, and 0.4.0 passes both cases.

**Cause** [Ordering promotions by the logs' time](a-sites-clocks-order-promotions.md) made a second scale of stamps, which can be behind the date.

**Tried** Nothing yet. That fix stays for now, because without it any standby's fast clocks do the same at any time.

**Test** `OpenBug.ASiteThatIsNotFinalizedOutranksALaterPromotion` is an expected failure. The second case has none.
