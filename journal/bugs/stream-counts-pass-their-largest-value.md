# A stream's counts could pass the largest signed number

**Found by** models testing restores and replays.

**Showed** One `XADD` after `XSETID ENTRIESADDED` with the largest count stopped every restore of that log. One such count of deliveries made a whole export unreadable.

**Cause** The counts grew without bound, and the readers refused what the writers had stored.

**Fix** They stop at the largest value, and larger stored or exported ones are read as that.

**Test** `KeyParts.AStreamsCountAndDeletedIdAreCutToWhatItCanHave`, and `test_a_lowered_id_and_the_largest_count_of_deliveries_are_replayed`, which failed before.
