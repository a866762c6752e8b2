# Nodes that were paused during a boot brought back the old time, and expired keys

**Found by** a model reading the clocks' code, and then shown in the simulator.

**Showed** Five of nine nodes booted with clocks a day behind while four were paused. Once those resumed, keys with an hour to live were gone. It
happened in all 48 runs: if the five died before they were heard, and also with no death, if the pause outlasted the clocks' trial, since the old time
then outvotes the new among neighbours. A standby that went through this expired the keys at its promotion.

**Cause** Under the time that was behind, the logs raised their leads by a day. With the old time, that day counted twice. A lead did not say which steady time it was added to.

**Fix** Steady time has a base: the boot that it began at, ordered by etcd's revision. A term and a stored lead record theirs. Under any other, unless that is a later boot,
a primary's log runs on from its last entry. That needs no answer from the nodes that booted, which may all be dead.

**Test** `BootWithClocksBehind.ExpiresNothingEarlyWhenPausedNodesBringBackTheOldTime`, `ExpiresNothingEarlyAtAPromotionUnderTheOldTime`, and `TheOldTime.*`.

**Wrong guesses** Asking other nodes for the time before a takeover would help in neither case. The first fix dropped a lead that opened a gap as long as itself.
That missed an error that the outage hid, and a lead that was negative: `TheOldTime.ExpiresNothingEarlyThough*` failed under it.
Without an order of bases, an old time that is ahead passes for a later boot.

**Cost** When the old time returns, keys live longer by the time that their log had no owner, or that a standby had no source. `Term`, the directory and the file `clock` each gain a field.
