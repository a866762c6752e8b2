# A consistent cut compared times from two clocks

**Found by** a model reading the limits that the journal listed.

**Showed** In simulation, with two owners 100 ms apart, `promote --consistent` kept a write and dropped one that had been answered before it. That happened just after the node that kept the time died, and for as long as a partition left two such nodes.

**Cause** A node that takes the lead calls its error zero. Other nodes' errors were measured against the last leader, so the two bounds need not overlap.

**Fix** Each term names the clock that its times were measured against, and [a cut lies only where all logs name the same](../clock-spread.md#one-ruler).

**Test** `OneRuler.*`, `test_rulers_model.py`.
