# A peer that had gone ahead hid a boot's correction, and keys expired

**Found by** a model testing clocks.

**Showed** A primary booted two hours behind and served. Then it booted with right clocks, and DR with clocks two hours ahead. Keys with an hour to live
were gone on both sites.

**Cause** The peer's date was taken as proof that the primary was still behind, so [the correction](boot-behind-then-right-expires-keys.md) counted as an outage.

**Fix** If the boot's gap has room for the whole known error, that error is left out of it, whatever the peer says.

**Test** `BootWithClocksBehind.ExpiresNothingEarlyAtARightBootThoughThePeerHasGoneAhead`.

**Wrong guesses** Never heeding the peer was weighed. A right primary beside a DR that is always ahead would then count no short outage, which
`BootWithRightClocks.CountsTheOutageThoughThePeerIsAlwaysAhead` guards.

**Cost** Where a primary's date stays behind its peer's, an outage that is longer than the difference counts short by it, and keys are late by that much.
A boot that corrects only part of the error, while the peer goes ahead, can still expire keys early by that part.
