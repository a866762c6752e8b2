# A killed switchover leaves the writes paused

**Found by** a model listing the manual's caveats.

**Showed** If the command died in the pause, no site took writes until an operator acted.

**Cause** Only the command knew whether it would still crown the heir.

**Fix** After 20 s the primary asks the heir to call it off. If the heir is still a standby, it signs its record of changes anew, which stops every command that has begun. The primary then resumes, unless it has been paused anew meanwhile. While the heir is silent the pause stays, since the heir may be the primary.

**Test** `AbandonedPause.*`, and `ABANDON` in `roles.pml`, whose two weakenings each give two writers.

**Cost** One more method between clusters. An heir of 0.4.0 does not serve it, so the pause then stays as before.
