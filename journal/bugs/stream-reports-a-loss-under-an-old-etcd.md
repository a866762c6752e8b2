# After etcd was put back, a stream reported a loss instead of naming the nodes that were off

**Found by** a model that [reviewed a loosened test](../test-changes.md#a-models-review-up-to-f8a85fc1).

**Showed** In simulation, etcd and a log's first holders were put back to a backup, and some of its later holders stayed off. With 4 of 20 seeds, a landing stream said that more blocks were lost than the code can bear, and offered `accept-loss`.
In all 20, starting the nodes and running `recover --force` brought back every write.

**Cause** A takeover asked whether silent nodes might have a later directory only after its search had ended. The search followed the old pointer to blocks that were rightly deleted, and reported a loss first. Logs had the same order as streams.

**Fix** A search that finds a loss waits at a `LossGate`, which opens once a later directory is ruled out. Until then the log names the silent nodes, and has no loss to accept.
A stream that falls short of its mark also waits for any holder that is off, since six blocks decode a stripe that seven others lack.

**Test** `AbsentHoldersOfAStream.AreNamedAndNoLossIsOffered`, on the same 20 seeds, and `LostWideStream.IsNotCalledLostWhileHoldersThatAreOffMayHaveItsEnd`.

**Cost** A true loss is reported up to a second later. Dead nodes may have to be evicted before `accept-loss` is offered.
