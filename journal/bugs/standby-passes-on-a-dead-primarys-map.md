# A standby passed on a dead primary's slot map

**Found by** a model, in one of four [failovers](../failover.md#results) with stock libraries. node-redis never found the new primary.

**Cause** That library's refresh waits for a connection to each node that is new to it, and no other refresh starts meanwhile. The primary's nodes had not died quite at once, so a log had moved. The standby kept that last map for 3 s, which is just when clients come to ask.

**Fix** A standby answers `CLUSTER SLOTS` and its like only with a map that has come from the primary since the question. It costs such a question up to one round trip, which all that ask meanwhile share. `MOVED` still uses the kept map.

**What no map can avoid** A map must name a log's new owner, which may die before the client has connected. Naming every node beforehand, with an empty range of slots, would name the dead ones too.

**Test** `FollowingUser.IsNotGivenTheLastMapOfAPrimaryThatHasDied`.
