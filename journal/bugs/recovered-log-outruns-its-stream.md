# A recovered log could serve without writes that its stream had found

**Found by** a model, while it wrote `recovered_streams.pml`, and then provoked in the simulator.

**Showed** etcd was lost, and more than m disks went back. A log went on from what its stream's unfinished takeover had found. A true disk then started, and the stream's next takeover took in an acknowledged write, with no doubt raised.
Separately, a second `recover` reopened a log that its stream's witness had stopped.

**Cause** Only a stream that has written a directory since `recover` takes late blocks for a witness. And a doubt loses its witness if that node is off, while logs heeded only doubts that had one.

**Fix** After `recover`, a log opens for writes only on the word of streams that have done so. It heeds any doubt of those streams.

**Test** `LateStreamBlocks.ReachTheLogIfItsStreamHasNotGoneOn` and `LateStreamBlocks.StopTheLogThoughTheDoubtNamesThemNoLonger`, which both failed before.
