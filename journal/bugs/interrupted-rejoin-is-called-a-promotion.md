# `status` blamed a promotion for an interrupted `rejoin`

**Found by** a model testing changes of role.

**Showed** A standby that `rejoin` had frozen was told that its leader was promoted, and had deposed it.

**Cause** Both lead to the state `deposed`, and the advice named one of them.

**Fix** The advice names both. The next step is the same, so the difference is not stored.

**Test** `RoleAdvice.SaysWhatStoppedTheClusterAndWhichVerbGoesOn`, which failed before.

**Wrong guesses** None.

**Cost** None.
