# A boot that corrected part of an error expired keys, if the peer had gone ahead

**Found by** a model reading the clocks' code, and then shown in the simulator.

**Showed** A primary five hours behind booted three hours behind, and DR's date had gone two hours ahead meanwhile. Keys with an hour to live were gone.

**Cause** The dates were as far apart as before, so the correction passed for an outage. Nothing checked that the peer's date was still the one compared with.

**Fix** The directory records what both dates rested on. A peer that has booted or stepped since shows nothing, and the whole known error is left out of the gap.

**Test** `BootWithClocksBehind.ExpiresNothingEarlyIfTheNextCorrectsAPartWhileThePeerGoesAhead`, which failed before.

**Wrong guesses** An earlier fix doubted the peer only if the gap had room for the whole error.

**Cost** If the dates differed and both sites boot, keys are late by at most the outage. A site's time in messages gains two fields, and the directory one.
