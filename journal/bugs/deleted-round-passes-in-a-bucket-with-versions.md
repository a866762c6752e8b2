# A deleted round went unnoticed in a bucket that keeps versions

**Found by** a model that [attacked the argument](../proofs-0.5.0.md) that no server could notice it.

**Showed** All objects of a backup's newest round were deleted. `verify` found no damage, and the default restore lacked a write that a successful run had stored.

**Cause** Harbor listed only the present objects. The bucket had a marker for each deleted one.

**Fix** `verify`, and a restore that names no time, list the versions under `index`. They refuse if a deleted seal is later than every round that is left of one of its logs. `prune` deletes only earlier ones, and an agent's next run ends the refusal.
A store that refuses the listing counts as one without versions, since keys that could restore before must still do so. One that does not answer is an error.

**Test** `test_a_bucket_that_keeps_versions_shows_that_the_newest_round_was_deleted`, which failed before. It runs against SeaweedFS, with a listing of one page. No other store was tried.

**Cost** One more listing, which grows with all the rounds whose versions the bucket still keeps.
