# Nodes that were paused during a boot brought back the old time, and expired keys

**Found by** a model reading the clocks' code, and then shown in the simulator.

**Showed** Five of nine nodes booted with clocks a day behind while four were paused. Once those resumed, keys with an hour to live were gone. It
happened in all 48 runs: if the five died before they were heard, and also with no death, if the pause outlasted the clocks' trial, since the old time
then outvotes the new among neighbours. A standby that went through this expired the keys at its promotion.

**Cause** Under the time that was behind, the logs raised their leads by a day. With the old time, that day counted twice.

**Fix** A primary log drops a lead that would open a gap as long as itself, and over 5 s, unless the machines' clocks or a peer's date bear it out. It
needs no answer from the nodes that booted, which may all be dead.

**Test** `BootWithClocksBehind.ExpiresNothingEarlyWhenPausedNodesBringBackTheOldTime` and `ExpiresNothingEarlyAtAPromotionUnderTheOldTime`.

**Wrong guesses** Asking other nodes for the time before a takeover was weighed, and would help in neither case. The first form left out promoted logs.

**Cost** If a log's time is ahead of its site's clocks, no peer's date agrees with it, and it writes nothing for longer than that error, its keys
then live longer by the error, once. As at any boot, gaps of up to 5 s are believed, and with no peer an error that the outage hid is not seen.
By the code, neither is one that leaves the lead negative, on a site whose clocks were already ahead of its logs by more.
