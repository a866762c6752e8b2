# A wait took a missing key for one that was known to be missing

**Found by** a model reading the fix for [waits on a dropped write](wait-confirms-a-dropped-write.md). Tests of sessions over fake logs then showed it.

**Showed** After a promotion, `HARBOR.WAIT` answered 1 for a missing key if it had been held since before the promotion, or if a command on that key had just failed.

**Cause** Whether the key could be a dropped write was decided when the wait arrived. And a key counted as read once its command was parsed.

**Fix** It is decided once the log is in hand. A command that fails takes back the note of its keys.

**Test** `MissingKey.*`.

**Wrong guesses** At first any error voided all that the connection had read, so another key's error failed a wait.

**Cost** After a command on it has failed, a connection must read a missing key again before it waits.
