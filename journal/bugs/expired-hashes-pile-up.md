# Expired hashes piled up while their log was overloaded

**Found by** a model that loaded the system as its users would.

**Showed** After 45 s of hashes that lived a second, with 16,000 requests in flight, three quarters were still stored.

**Cause** A round swept 2,048 hashes at most, and waited behind half a second of clients' jobs.

**Fix** A round takes all that is due, and goes first in every other batch. See [charging work](../charging-work.md).

**Test** `Pipelining.SweepsTakeAllThatIsDueThoughEachRoundWaitsLong` and `JobLineTest.ThoseThatUsedLeastGoFirstAndUpkeepEveryOtherTime`.
