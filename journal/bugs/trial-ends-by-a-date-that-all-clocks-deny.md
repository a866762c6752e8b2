# The clocks' trial ended by a date that every clock denied

**Found by** a model testing clocks.

**Showed** A primary booted two hours ahead and was corrected at once, but its etcd was down for four minutes. Keys with an hour to live were gone.

**Cause** A correction counted only once etcd had recorded it.

**Fix** The doubt ends by the earliest of the date, the machines' clocks, and a peer's date and clocks.

**Test** `BootWithClocksAhead.ExpiresNothingEarlyThoughEtcdCannotRecordTheCorrection`.

**Wrong guesses** None.

**Cost** If any of those is behind, keys are late by at most the outage.
