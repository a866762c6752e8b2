# A peer that was removed on 0.4.0 is promoted without `--force` (open)

**Found by** a model testing the fixes to promotions.

**Showed** Every site was finalized, and the removed peer was promoted without its primary's confirmed writes.

**Cause** By reading: `KeepAskingSilentSource` asks only once the site has stored some word of who is awaited, and this one never got any.

**Tried** Nothing yet.

**Test** `OpenBug.APeerThatWasRemovedBeforeTheUpgradeNeedsNoForce` is an expected failure.
