# A replay expired keys by a date that had jumped

**Found by** a model reading the code, and then shown in the simulator.

**Showed** The new primary's date went a day ahead. A replay then deleted a hash that had a minute to live. With the date a day behind, the hash outlived its deadline.

**Cause** An export gives deadlines as dates, and the replay read them by the present date.

**Fix** It reads them by the date at the fork, and counts the gaps since, as for any key from then. Each line also says how its own date stood to the log's time, in case the old primary's stepped.
A deadline from [after an outage of the old primary](replay-trusts-the-date-across-an-outage.md) cannot be placed so.

**Test** `Replays.ExpireNoKeyEarlyOrLateThoughTheDateHasJumped`, which failed before, and `Replays.ExpireNoKeyEarlyThoughTheOldPrimarysDateWentBackAfterTheFork`.
