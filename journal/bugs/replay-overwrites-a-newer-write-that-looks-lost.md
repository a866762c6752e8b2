# A replay overwrote a newer write that looked like a lost one

**Found by** a model that tested restores and replays.

**Showed** The lost writes froze a card and thawed it. A client later froze it on the new primary. The first replay thawed it, and listed nothing.

**Cause** An entry with the effects of the next lost write was taken for that write.

**Fix** A replayed entry [carries a mark](../notes-in-entries.md). Any other write is a conflict.

**Test** `test_replays_harm_no_key_and_know_only_their_own_writes`, which failed before, and `Replays.WithholdWhatConflictsOrIsUncertainAndAllThatBuildsOnIt`.
