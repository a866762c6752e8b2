# A standby reported its source's doubted gap as lag

**Found by** a model testing upgrades.

**Showed** Both sites booted, DR first. DR held every write, but failed `status --check` as 25 s behind, until the doubt ended.

**Cause** Ages counted at least the time since the log had opened, though its source's time had stood still for some of that.

**Fix** That floor ends once a new entry has come, and the lead is measured or the log's own.

**Test** `BootWithRightClocks.OfThePrimaryAfterItsStandbyShowsNoFalseLag`.

**Wrong guesses** None.

**Cost** None.
