# A DEL of a million missing keys took a node past its memory

**Found by** the CI, after writes that change nothing began to leave [notes](../notes-in-entries.md).

**Showed** 32 such commands at once took a node of 256 MiB to 263 MiB. Earlier builds stayed within it.

**Cause** Each missing key leaves a note, so each command makes an entry of 30 MB. [Large writes pass a small memory](large-values-pass-a-small-memory.md).

**Fix** A command's notes stop at 256 KiB, and [one note for the slot](../notes-in-entries.md#writes-that-change-nothing) stands for the rest.

**Test** `test_a_crowd_with_the_most_arguments_stays_within_memory_and_lets_others_by` with different keys, which was an expected failure. `Replays.UndoNoNewerWriteThatNotedOnlyItsSlot` and `Restores.NeverUndoARacingWriteThatChangesNothing` check the note.

**Wrong guesses** That it would do to skip a key that repeats the one before it. That was just what the older test sent.
