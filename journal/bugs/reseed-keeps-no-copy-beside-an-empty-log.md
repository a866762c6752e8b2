# A reseed kept no old copy if one log was being seeded

**Found by** a model that tested the operator's tools on real processes.

**Showed** One of four logs was given up with `accept-loss --empty`. `rejoin --reseed` then emptied the other three, kept no branch and said nothing. The primary's loss then left no key.

**Cause** Any log without a copy was taken for the work of an earlier run of the command.

**Fix** Only that run's branch shows an earlier run. Otherwise half-made seeds are dropped first, so that every log has a state, and the branch is made. The export names the logs that had nothing.

**Test** `Reseed.KeepsTheOtherLogsCopiesBesideOneThatIsBeingSeeded`, which failed before.

**Cost** None.
