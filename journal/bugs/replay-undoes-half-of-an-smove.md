# A replay undid half of the new primary's SMOVE

**Found by** a model that tested real processes.

**Showed** `SREM ready job` was lost. On the new primary, `SMOVE retry ready job` found the job in `ready` already. A replay then removed it, so it was in neither set.

**Cause** A command left [a note](../notes-in-entries.md) only for its first key, and only if it had no effect at all.

**Fix** `SMOVE` notes a target that has the member. Of 24 such commands that were tried, the only other one that a replay undoes is `ZINCRBY` by 0, which dictates nothing.

**Test** The reproduction on real processes failed before and passes. `CommandsTest.AWriteThatFindsItsKeyAlreadySoIsLoggedButBreaksNoWatch` covers the note.
