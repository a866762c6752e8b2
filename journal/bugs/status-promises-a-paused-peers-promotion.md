# `status` said that a paused standby would serve at once

**Found by** a model testing the operator's tools.

**Showed** After `peer pause` and the primary's loss, `Promotion` said "would serve at once", and `promote` was refused.

**Cause** The guard for sites that are not awaited was added to `promote`, and not to the report.

**Fix** The report reads the stored word, and says "needs --force". It does not know of a site that is catching up, or of a word that is not stored. Only `promote --dry-run` asks the logs and the other sites.

**Test** `RoleAdvice.PromisesNoPromotionThatWouldBeRefused`.

**Cost** None.
