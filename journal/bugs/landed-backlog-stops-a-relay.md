# A landed backlog stopped a relay for good

**Found by** a model testing the core.

**Showed** A standby caught up on values that compress very well. Afterwards it could never ship them on, and `log read` and `rejoin` failed there
too.

**Cause** Cause 11: a stripe is bounded by its compressed size, and a read of the log yielded whole stripes. One of over 40 MiB fitted no batch, and
no reply.

**Fix** A read stops between a stripe's chunks once it has enough, so logs that already hold such stripes are freed too.

**Test** `LogEntries.ReadsPartOfAStripeThatUnpacksToALot`.

**Wrong guesses** None.

**Cost** Such a stripe is fetched again for each part.
