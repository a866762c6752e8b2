# A standby that is being seeded claims a position

**Found by** a model testing the core.

**Showed** as `HARBOR.POSITION` on DR passing the position of a write that it lacked.

**Cause** Cause 3: a seed sets the log's end at once, and only reads of keys checked that it was whole.

**Fix** Clients' requests for the position or the entries check too.

**Test** `SeedWholeness.ItShowsClientsNeitherAPositionNorEntries`.

**Wrong guesses** None.

**Cost** None.
