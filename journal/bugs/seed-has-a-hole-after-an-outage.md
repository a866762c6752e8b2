# A seed has a hole after an outage

**Found by** a model testing seeds under faults.

**Showed** as a current standby that lacked a third or more of its keys, after its first table failed to be written.

**Cause** Cause 3: the sink read its count of engine failures after a wait, in which a probe had refreshed it. So it moved its cursor past rows that the engine had lost. Nothing checked that the rows were there.

**Fix** The sink works on a copy of its progress. Each piece also carries the count and digest of the rows so far. Before the stored cursor moves, the sink reads that stretch back from its files and compares; if they differ, it says so and asks for the stretch again. The stretches adjoin, so the last completes the proof.

**Test** `SeedWholeness.RowsThatTheSinkLosesAreSentAgain` loses rows in the engine without any sign. No test of the project hits the race itself; the finder's script, which does, now passes.

**Wrong guesses** One comparison at the very end would need a scan of terabytes inside one call, and a stored tally. A plain comparison would also fail after a restart, which can leave rows that the source has since deleted; those are counted when their range comes again.

**Cost** The sink reads every seeded row once. The wire changes.
