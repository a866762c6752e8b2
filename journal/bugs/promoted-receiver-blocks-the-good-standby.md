# A promoted receiver makes the good standby need `--force` (open)

**Found by** a model testing the fixes to promotions.

**Showed** After a test promotion of a filtered peer, `promote` on the whole standby said that it was no peer of that one.

**Cause** By reading: `IsNewsTo` takes any word of a later reign, even a receiver's.

**Tried** Nothing yet.

**Test** `test_a_promoted_receiver_does_not_discredit_the_awaited_standby` is an expected failure.
