# `verify` counted entries that a standby withholds

**Found by** a model reading the code.

**Showed** In simulation, a standby pinned a state for `verify` with an entry that was on too few disks to be read. So `verify` could call the sites the same on the strength of an entry that might yet be lost.

**Cause** Reads and seeds check for such entries, and comparisons did not.

**Fix** No state is pinned while there are any. `verify` tries again, as it does in a handoff.

**Test** `TornLanding.IsNotVerifiedWhileItIsWithheld`, which failed before.

**Cost** `verify` waits, and then fails, while entries are withheld.
