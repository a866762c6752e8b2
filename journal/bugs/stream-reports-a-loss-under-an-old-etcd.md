# After etcd is put back, a stream can report a loss instead of naming the nodes that are off (open)

**Found by** a model that [reviewed a loosened test](../test-changes.md#a-models-review-up-to-f8a85fc1).

**Showed** In simulation, etcd and a log's first holders were put back to a backup, and some of its later holders stayed off. With 4 of 20 seeds, a landing stream said that more blocks were lost than the code can bear, and offered `accept-loss`.
The log stayed closed. In all 20, starting the nodes and running `recover --force` brought back every write, with no `accept-loss`. What `accept-loss` would have done was not tried.

**Cause** Not traced. Probably the stream follows its old pointer to blocks that were rightly deleted or rolled back.

**Test** `OpenBugOfAbsentHolders.AStreamReportsALossInsteadOfNamingThem` is an expected failure.
