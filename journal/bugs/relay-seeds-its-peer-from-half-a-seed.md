# A relay seeds its peer from half a seed

**Found by** a model testing chains, and by another testing reseeds of two standbys that ship to each other.

**Showed** as a current, seeded standby that answered nil for thousands of confirmed keys.

**Cause** Cause 3: the shipper checked that its log was whole only before its probe. An empty log is whole, and its own seed could begin during the round trip. The end of the rows so far then passed for the end of the seed.

**Fix** The shipper checks again after the probe, and the seeder checks every snapshot that it reads.

**Test** `SeedWholeness.ARelayWhoseOwnSeedBeginsDuringAProbeSeedsNobody`.

**Wrong guesses** None.

**Cost** None.
