# An old boot with the link down made `promote --consistent` refuse

**Found by** a model testing the clocks.

**Showed** The primary was off for 40 s, and booted before the link was up. Later one log was trimmed past that. DR was current, but the verb said
`log 1 is trimmed past that time`.

**Cause** The end of a doubt raises the lead. With the entries gone, that passed for a step back of steady time, which the other log seemed to lack.

**Fix** A rise that the end of a doubt accounts for is no step.

**Test** `OneMoment.IsFoundThoughOneLogIsTrimmedPastTheEndOfADoubt`.

**Wrong guesses** None.

**Cost** None.
