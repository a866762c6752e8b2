# A relay ships a dropped fork again

**Found by** a model reading the code, and then shown in the simulator.

**Showed** After `accept-loss` on the primary, two standbys held the lost entries. `rejoin` dropped them from one, and the other shipped them to it again, so it stayed a fork and confirmed nothing.

**Cause** An accepted loss begins no reign, so nothing told the relay's entries from the primary's.

**Fix** After a `rejoin` the primary ships first, by [the rule for empty logs](a-stale-standby-fills-a-reseed.md). Its first entry shuts the fork out.

**Test** `TwoSources.AStandbyDoesNotShipAgainTheForkThatARejoinDropped`.

**What remains** Only the log's owner knows that the primary has yet to ship. If the log moves just then, or the primary is silent, the fork can return. `status` shows it, and another `rejoin` drops it.
