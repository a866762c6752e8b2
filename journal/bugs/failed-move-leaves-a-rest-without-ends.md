# A failed move left a resting log with no ends in etcd

**Found by** a model that read the code of [rests](streams-add-two-waits.md). It was shown only in the simulator.

**Showed** A resting log's third node returned, and died again just after the log had moved its pointer. etcd then had no ends for as long as the node stayed away, so an heir would have had to find them from the disks and streams.

**Cause** The move had dropped the ends. The log still counted as resting, and so did not record them again.

**Fix** The directory notes apart whether it rests and whether the pointer has its ends. It records them anew if a move drops them and fails. The rest itself still ends only with a whole move.

**Test** `StuckLog.RestsAgainIfItsMoveFailsAfterThePointerHasMoved`, which failed before. `rests.pml` has such moves.

**Cost** None.
