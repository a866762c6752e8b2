# `restore` wrote out a large collection whose deadline had passed

**Found by** a model testing the operator's tools on real processes, in 3 runs of 3.

**Showed** Readers got the expired elements, with no time to live, until the last part deleted the key. A kill would have left them for good.

**Cause** Only a key's last part had its deadline.

**Fix** Every part has it.

**Test** `Restores.LeaveNoPartOfALargeKeyWithoutItsDeadline`.
