# A loss that the primary accepted stopped its intact standby

**Found by** a model testing the fixes of losses.

**Showed** The primary lost a sealed extent that DR did not have yet, and went on from its tables. DR then called its own log lost, and could be
neither read nor promoted. Two new fixes caused it together.

**Cause** Going on trims the lost entries, and every trim was booked as made on each peer's word. A standby takes that as proof that it once confirmed
them.

**Fix** That trim books nothing. Later ones are never above a watermark.

**Test** `Salvage.IsNoTrimOnAPeersWord`.

**Wrong guesses** None.

**Cost** None.
