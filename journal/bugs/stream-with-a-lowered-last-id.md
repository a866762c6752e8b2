# A stream whose last id had been lowered could not be imported or replayed

**Found by** a model testing imports and replays.

**Showed** An import failed on a stream whose last id was below a deleted one. `replay` called a transaction of `XSETID` and `XADD` unfit.

**Cause** Both assumed that a stream's last id never falls. Redis 7.0 lets it.

**Fix** The greatest deleted id is cut to the last id. A replay may put a message below the last id, and checks the header at the end.

**Test** `KeyParts.AStreamsCountAndDeletedIdAreCutToWhatItCanHave`, and `test_a_lowered_id_and_the_largest_count_of_deliveries_are_replayed`, which failed before.
