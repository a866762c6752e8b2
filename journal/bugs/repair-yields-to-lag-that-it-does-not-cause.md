# Repair stayed at its floor for lag that it did not cause

**Found by** the first depth run on separate machines.

**Showed** Rebuilds kept 0.31 of the goal's pace, while DR was more than half idle. The lag was the busy primary's.

**Cause** Repair halved its rate whenever the lag was over 150 ms, and never looked whether that helped.

**Fix** Lag that keeps it at its floor for most of 20 s raises the limit for five minutes. [The pace of repair](../repair-pace.md#lag-that-repair-does-not-cause) has the options.

**Test** `Pacer.StaysAtTheFloorOnlyForLagThatItAdds`, `Pacer.IsNotHeldDownByLagThatKeepsCrossingTheTarget`.
