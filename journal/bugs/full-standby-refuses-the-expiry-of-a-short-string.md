# A full standby refused the expiry of a short string

**Found by** a model testing [the ration of deletes](deletes-use-up-the-room-for-merges.md) in the simulator.

**Showed** `EXPIRE` on a short string stopped shipping to a full standby, though the runbook advised expiring keys to free one. Nothing was lost.

**Cause** Such a change is logged as the whole string, which the standby took for a new value.

**Fix** A full standby looks short strings up, and takes those whose value it holds already. The entries are unchanged. If it cannot read its rows, it refuses, and is offered the batch again after 10 s.

**Test** `FullStandby.TakesTheExpiryOfAShortStringButNoNewValueOfIt` and `NewValues.*`.

**Wrong guesses** That the entry would have to say that it stores nothing new.

**Cost** A read for each such string, only while the disks are full. A model testing the fix measured that a full standby takes only 60 to 100 such expiries a second, whereas 120,000 `DEL`s took a minute.
So `DEL` is the way to free one.
