# A restore undid a later write that had changed nothing

**Found by** a model that tested restores and replays.

**Showed** After the plan, a client deleted a token that was already gone. The restore brought it back, unlisted. A replay likewise revived a session that a client had ended on the new primary.

**Cause** Both look for later writes in the log, where such a write left nothing.

**Fix** It now leaves [a note](../notes-in-entries.md).

**Test** `test_replays_harm_no_key_and_know_only_their_own_writes`, which failed before, `Restores.NeverUndoARacingWriteThatChangesNothing`, `Replays.UndoNoNewerWriteThatChangedNothing` and `CommandsTest.AWriteThatFindsItsKeyAlreadySoIsLoggedButBreaksNoWatch`.
