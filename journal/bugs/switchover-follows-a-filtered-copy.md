# `switchover` follows a filtered copy that was promoted

**Found by** a model reading the changes of role.

**Showed** In simulation it succeeded, and made the whole copy a standby of one that lacked most keys.

**Cause** Only `rejoin` checked what the new primary had held before its promotion.

**Fix** Both make that check.

**Test** `Switchover.DoesNotFollowAFilteredCopyThatWasPromoted`, which failed before.

**Wrong guesses** None.

**Cost** None.
