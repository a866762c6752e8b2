# A standby that is ahead overwrites the stored date of a right one

**Found by** a model testing the clocks of three sites.

**Showed** Three sites booted, the primary and one standby 2 h ahead. The right standby answered and stopped, and the primary's nodes restarted in turn. Two minutes after the boot, keys that had been given an hour were gone.

**Cause** From reading the code: the restarted nodes have heard only the wrong standby. `LogClock::StoreWitness` replaces the stored date with its later one, and `AheadOfWitnessesMs` prefers any peer in memory to the stored date.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None was tried. One idea is to store which site gave the date, let only that site raise it, and go by the earlier of the stored and the heard date.

**Test** `StandbyThatIsAhead.ExpiresNothingThoughTheRightOneHasStopped`, which 0.3.0 was expected to fail.
