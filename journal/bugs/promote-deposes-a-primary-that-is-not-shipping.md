# `promote` deposed a healthy primary that was not shipping

**Found by** a model testing the operator's tools.

**Showed** Just after DR's nodes started, or after `peer pause`, `promote` without `--force` exited 0 and left the backlog behind.

**Cause** A log asked only the sources that had called it since it opened, and a primary counted only while it shipped.

**Fix** A log also asks the source that its directory names. A primary of the followed reign counts if it can take writes.

**Test** `Promote.IsRefusedBesideAHealthyPrimaryThatHasYetToCallAfterARestart` and `Promote.IsRefusedBesideAHealthyPrimaryThatHasPausedShipping`, which failed before.

**Wrong guesses** None.

**Cost** Promoting a paused or removed standby beside its primary needs `--force`.
