# In a disaster, DR's status advised `peer remove`

**Found by** a model testing an operator's routine.

**Showed** On a pair that had switched over and back, the primary died. DR's status advised removing it as a peer.

**Cause** A standby keeps its peers. So DR also shipped to its own source, and judged that as a standby that lags.

**Fix** A standby gives no advice on the lag of its source or its leader. What remains is the advice on a silent source, which names `promote`.

**Test** `RoleAdvice.InADisasterIsToPromoteAndNotToRemoveThePrimary`.

**Wrong guesses** None.
