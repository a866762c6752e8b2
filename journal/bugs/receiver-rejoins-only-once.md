# A promoted receiver with peers could rejoin only once

**Found by** a model that attacked the fix for receivers, which caused it.

**Showed** After a second drill, `rejoin` said that the site had seen a later promotion.

**Cause** Its peers may have followed its reign, so it must remember to ignore that one. It had room for only one.

**Fix** It remembers the last 64.

**Test** `Receiver.WithAPeerRejoinsAfterEachOfSeveralPromotions`, which failed before.

**Cost** None. The field is of level 3, which no release has stored.
