# The simulator took a lost answer for a lost copy

**Found by** `Takeover.BothSitesLosePowerUnderLoad` and a random seed.

**Showed** "The extent is not sealed with k+m whole copies", after a power cut.

**Cause** The check counted only appends that were answered. Repair had read a copy whole whose last answer the power cut had swallowed, and rightly
kept it.

**Fix** The check also looks at the bytes that are synced on the holder's disk.

**Test** That test.

**Wrong guesses** None.

**Cost** None.
