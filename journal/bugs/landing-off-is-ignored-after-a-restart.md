# `mirror.landing = off` is ignored after a restart

**Found by** a model testing the mirror.

**Showed** as batches that went on landing.

**Cause** Cause 4: an inherited grant was offered and opened without a look at the setting.

**Fix** It is revoked.

**Test** `Confirmation.AGrantDoesNotOutliveTheSettingThatAllowedIt`.

**Wrong guesses** None.

**Cost** None.
