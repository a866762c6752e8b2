# A full standby refuses the expiry of a short string (open)

**Found by** a model testing [the ration of deletes](deletes-use-up-the-room-for-merges.md) in the simulator.

**Showed** `EXPIRE` on a short string stopped shipping to a full standby, though the runbook advised expiring keys to free one. Nothing is lost.

**Cause** Such a change is logged as the whole string, which the standby cannot tell from a new value.

**Fix** None was tried. The entry would have to say that it stores nothing new. The runbook now advises only deletes, and `rejoin --reseed` is the way out afterwards.

**Test** `OpenBug.AFullStandbyRefusesTheExpiryOfAShortString`, which is expected to fail.
