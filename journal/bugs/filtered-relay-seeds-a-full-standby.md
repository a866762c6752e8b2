# A filtered relay seeds a full standby

**Found by** a model testing the core, in diamonds.

**Showed** as a standby that lacked every key outside a third cluster's filter after `rejoin --reseed`, while `status` and `verify` passed.

**Cause** An empty log took the filter of whichever source came first, and both checks judged by that filter.

**Fix** A standby records the keys that it holds, and `rejoin` sets that to the primary's entry for it. An empty log takes nothing narrower. A copy that is narrower than its entry is not current, and fails `verify`.

**Test** `FilteredSeed.ItNeverFillsAFullCopyThatWasEmptied`, `FilteredSeed.FailsVerifyWhereMoreKeysAreWanted`.

**Wrong guesses** Judging by the relay's own entry is not enough: that may name just the relay's prefixes.

**Cost** A field in the settings. If two sources race for a new cluster, the narrower may still win, and both checks then say so.
