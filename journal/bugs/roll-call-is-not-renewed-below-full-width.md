# `recover` waits for a node that was off while the others restarted (open)

**Found by** a model that tested commits and takeovers.

**Showed** One node of a `3x` site of three was off, and the other two restarted in turn. Its logs served reads. etcd was lost later, and after `recover` every log waited for the node that was off. No data was lost.

**Cause** No holder of the directory has run throughout, so the two might have gone back, and the third might have a later directory. A log at full width [renews its roll call](recover-waits-with-one-node-emptied-and-one-dead.md) by moving its directory. Below full width it cannot.

**Not built** A process that opened the log for reads had checked its directory against etcd, and could say so to `recover`'s heir. That is a new kind of witness in the takeover, and there was no time to model and attack it. A wrong one would serve a past.

**Test** `OpenBug.RecoverWaitsForANodeThatWasOffWhileTheOtherTwoRestarted`. `OneOfThreeOff.HoldsUpNoRecoverIfAnotherHasRunThroughout` shows that one restart does no harm.

**Cost** No reads until that node starts, or is evicted.
