# A relay that booted with clocks ahead expired keys on the site beyond it

**Found by** a model varying a simulation of [the stale lead](boot-makes-a-stored-lead-stale.md).

**Showed** The primary was lost, and its relay booted with clocks a day ahead. A third site, with right clocks, caught up from the relay and was promoted.
A key with an hour to live was gone.

**Cause** A standby took any source's time for the log's as a measurement, though the relay's was only its clocks' word.

**Fix** A relay that has heard no source since its boot marks its time as a guess. Its peer takes a guess only if that is earlier than its own.

**Test** `BootWithClocksAhead.OfARelayIsNotPassedOn`.

**Wrong guesses** None.

**Cost** A field in two messages. A relay that boots with clocks behind still passes that on: its peer's staleness is unknown, and keys are late by at most
the outage.
