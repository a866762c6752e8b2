# A check passed bytes that a failed append had left unsynced

**Found by** seed 13889 of 76f82c4. The first guess, that the monitor had missed something, was wrong.

**Showed** A late holder's sync failed, and it later took its file's length for synced. The extent was then narrowed to three copies with that one among them, so only two were on disk.

**Cause** A check synced a copy first only if the journal held part of it.

**Fix** It always does. If that fails, the copy counts as unchecked.

**Test** `BlockStore.AScrubPassesNoBytesThatAFailedAppendLeftUnsynced`.
