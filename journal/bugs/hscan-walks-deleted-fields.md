# One page of HSCAN walked any number of deleted fields

**Found by** a model testing the clients.

**Showed** With a million fields deleted, a page of 10 took 14 to 42 ms.

**Cause** `HSCAN` used a scan that does not count deleted rows.

**Fix** It uses the same page as `SCAN`.

**Test** `Workspace.APageOfFieldsCountsDeletedOnes`. It uses the new call, so only the tester's script was seen to fail before.

**Wrong guesses** None.

**Cost** None.
