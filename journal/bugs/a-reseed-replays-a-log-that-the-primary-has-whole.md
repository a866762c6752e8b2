# A reseed replays a log that the primary has whole

**Found by** a model testing the runbook's advice for a full standby.

**Showed** A standby filled while the primary still had its first entry. 95% of the keys were deleted, and the standby was reseeded. It was sent the same log, and filled at the same place.

**Cause** An empty peer was shipped entries whenever the first was kept, and rows only otherwise. The reseed takes the watermark back, so the primary could not trim that start afterwards.

**Fix** An empty log asks for rows if its cluster has ever been made a standby again, as every `rejoin` does. That count is already in the settings, so no handoff or killed command forgets it.

**Test** `FullStandby.IsReseededFromRowsThoughThePrimaryHasTheWholeLog` and `test_a_reseed_frees_a_standby_whose_deletes_are_behind_a_value`. Both failed before.

**Wrong guesses** That the shipper should compare the sizes of log and tables. Tables keep deleted values until they are compacted.

**Cost** One field in a probe's answer. A reseeded relay has no older entries, so a peer of its own that is behind needs a reseed too, as it already did once the primary had trimmed.
