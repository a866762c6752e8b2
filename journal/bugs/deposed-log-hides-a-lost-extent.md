# `rejoin` is stuck on a lost extent that is never declared lost

**Found by** a model testing the operator's tools.

**Showed** A third cluster had confirmed 400 keys that the new primary lacked, and one of its log extents rotted. `rejoin` deposed it and failed in
the export, every time, while `accept-loss` said that no log was waiting. The keys could be neither read nor exported.

**Cause** An extent that only the retention keeps is fading: it is not repaired, and its loss is not declared, since a trim will soon take it. A
deposed log never trims.

**Fix** Nothing fades in a deposed log. So its extents are repaired, and a lost one can be given up, after which `rejoin` exports the rows.

**Test** `RejoinWithNoPeer.ALostExtentThatTheTablesHoldCanBeGivenUp`.

**Wrong guesses** The first tests passed without the fix. Just after a start nothing is fading yet, so the loss was declared for a moment, or trimmed.

**Cost** A deposed site rebuilds a few minutes more of log after a disk's loss.
