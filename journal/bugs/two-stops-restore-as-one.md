# The default restore joined two stops into a state that no site had

**Found by** a model that attacked the fixes to backups, in 2 runs of 2.

**Showed** The standby lost its primary twice within a minute, and only one log's agent ran after the second time. The restore had a later write without an earlier one.

**Cause** A chain's note that its log stood still counted however old it was.

**Fix** An agent takes back all such notes when any of its logs moves. Ends that several agents saw count as one stop only if they lie within 2 s, which is less than a log must stand still.

**Test** `CoveredWrites.TheEndsOfTwoStopsAreNotJoined`.

**Cost** If agents divide logs that stopped over 2 s apart, the default is their last common moment, and `--ends` has the rest.
