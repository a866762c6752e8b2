# `recover` waited two minutes when too few nodes ran

**Found by** a model testing `recover`.

**Showed** With two nodes of three, it rebuilt etcd, waited out its patience, and exited 1 without naming a node.

**Cause** It waits for each log to bind the new settings, which takes a write. Too few nodes were not among the reasons to stop waiting.

**Fix** At its first look it says how many nodes a stripe needs, and which to start.

**Test** `AbsentHolders.AreNamedAtOnceIfRecoverIsLeftBelowFullWidth`, which failed before.

**Wrong guesses** None.

**Cost** None.
