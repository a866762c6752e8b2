# `rejoin` made a standby that the primary could not reach

**Found by** a model testing the changes of role.

**Showed** The two had never trusted each other. The verb said that it was catching up, and with `--reseed` had emptied the only other copy.

**Cause** Cause 2: nothing tried the path.

**Fix** The owner of each of the primary's logs calls that log's owner here. If it cannot, a reseed is refused. A plain `rejoin`, which drops only what it
exports, does its work and then exits 1.

**Test** `test_a_rejoin_needs_the_primarys_trust_and_keeps_the_filter` and `Rejoin.EmptiesNothingThatThePrimaryCannotReach`.

**Wrong guesses** Exchanging the authorities would restore a trust that had been ended on purpose.

**Cost** A new message, `log.reach_peer`. A reseed needs the link.
