# An agent went on adding to a backup whose folder had been emptied

**Found by** reading.

**Showed** With `--follow`, nothing failed and `status` showed a fresh backup. The restore then found its first manifests missing.

**Cause** The agent knew its chains from memory, and merged the store's into those. An empty store took nothing away.

**Fix** Whenever it lists the store, it looks for the first manifest of each growing chain. If the store says that one is gone, the chain ends, and the log gets a new base.

**Test** `TakingBackups.AFollowerWhoseStoreIsEmptiedBeginsAgain`, which failed before.
