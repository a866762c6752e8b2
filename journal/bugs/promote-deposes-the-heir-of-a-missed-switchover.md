# A removed standby deposed the heir of a switchover that it had missed

**Found by** a model testing the fix for [a primary that is not shipping](promote-deposes-a-primary-that-is-not-shipping.md).

**Showed** After `peer remove third` and a switchover between the other two clusters, `promote` on the third exited 0 without `--force`, and the healthy primary stopped taking writes.

**Cause** A primary of a later reign counted only if the asker was deposed. And a source that was deposed did not pass the question on to its successor.

**Fix** A later reign counts for any asker, and every cluster that is no primary passes the question on.

**Test** `RemovedStandby.*`, which failed before.

**Wrong guesses** None.

**Cost** Beside a deposed source with a silent peer, `promote` spends up to 1.5 s looking for a primary.
