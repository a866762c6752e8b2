# A loss during a consistent promotion blocks every promotion

**Found by** a model that simulated the loss of each extent of a cluster that was going back.

**Showed** `promote --consistent` was killed as it began to drop entries, an extent was lost, and `accept-loss` kept only tables from after the cut. Then `--consistent` had no checkpoint to go back to,
and `--force` was told to use `--consistent`. Where the loss shortened the log instead, the command succeeded, and claimed a moment that this log no longer reached.

**Cause** A cut that had begun was taken to be always possible to finish.

**Fix** If a log cannot end exactly at the cut, `--consistent` is refused and says to use `--force`, which then keeps what is left.

**Test** `InterruptedCut.CanBeGivenUpOnceALossHasPutItOutOfReach`. Both cases failed before.

**Wrong guesses** That `accept-loss` would upset going back by making a new version of the settings. The command already repeats its order under the new one.

**Cost** None.
