# A table could be lost unseen while its commit was stalled

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, the directory's commit was held up while three of a table's five holders got empty disks. No stripe counted as degraded, and the engine was told that the table was stored.

**Cause** The table's extents left the list of unfinished ones as the commit began, and its holders were last checked before that.

**Fix** They stay listed until the commit ends. An extent that more than m holders have left by then is read back. If that fails, so does the table, and the engine keeps what it would have replaced.
Repair still rebuilds nothing during such a stall, the engine's own commit of its list of tables included.

**Test** The three `SlowTable.*Stalled`. Two failed before; the third checks that restarts alone fail nothing.

**Wrong guesses** None.

**Cost** One more read of an extent, only after more than m of its holders have left during one commit.
