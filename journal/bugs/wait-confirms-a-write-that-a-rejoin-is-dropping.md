# `WAIT` confirmed a write that a running rejoin had dropped

**Found by** a model testing the waits.

**Showed** A cluster client repeated `WAIT` on one node for a write on another. Once `rejoin` had taken the logs back, and before it made the cluster a standby, the answer was 1.

**Cause** The peer holds all of a log that has gone back. Connections learn of the drop only from the demotion, which is the rejoin's last step.

**Fix** A log's owner does not say that a peer has caught up if the log is outranked, or deposed and empty. Every `WAIT` asks every log's owner.

**Test** `PeerCatchUpDuringRejoin.IsNotClaimedByALogThatHasDroppedWrites`, with and without a reseed.

**Wrong guesses** None.

**Cost** A cluster that has heard of a later promotion confirms nothing, even what the peer does hold.
