# Seven overlapping `recover` commands leave the site down (open)

**Found by** a model testing the fix for two of them.

**Showed** No log was served afterwards, in 3 of 3 runs. Three at once pass.

**Cause** Probably one of them uses up its five attempts.

**Tried** Nothing yet.

**Test** The project has none yet.
