# A stream forgot a loss that was accepted below full width

**Found by** a model that read the code, and then provoked in the simulator.

**Showed** An operator accepted a stream's doubt while 13 of 14 nodes were up. Once the lander had restarted, a log opened without an acknowledged write, and reported nothing.

**Cause** A takeover for reads writes no directory. It removed the doubt from etcd, but kept the epoch of the loss only in memory.

**Fix** The write that removes the doubt also puts the stream's mishaps into its pointer, and later takeovers and `recover` carry them on. A log now announces its own loss before that write, too.

**Test** `LostWideStream.ThatIsAcceptedBelowFullWidthStopsItsLogsLater`, which failed before, and `LOSS_IN_MEMORY` in `own_grant.pml`.
