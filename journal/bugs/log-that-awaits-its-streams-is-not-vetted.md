# A log that waited for its streams was not checked for another history

**Found by** a model, when the directed simulations first ran with commits through streams.

**Showed** etcd was restored, and a log and its streams ran on beside their true history. `recover --force` turned the streams to that history, but not the log. Clients were told only that the log's streams were not open.

**Cause** The full search for witnesses came after the wait for streams, and stale streams never open. The search that runs meanwhile did not know the log's ancestors, so it missed a directory of the same epoch.

**Fix** That search uses the ancestors as soon as the directory is read. The log's message includes what the stream last said.

**Test** `Witnesses.OfAnEpochThatARestoredEtcdGaveOutAgainAreNoGarbage` and `Bystander.*`.
