# On `3x`, `recover` waits with one node emptied and one dead (open)

**Found by** a model testing [the wait for absent holders](old-state-is-served-while-its-holders-are-off.md), which brought it in.

**Showed** etcd was lost, one of five nodes was dead, and one started on an empty disk. `recover` exited 1, and three of four logs waited for the dead node. No data was lost.

**Cause** A holder that has restarted may have lost a later directory, and with k = 1 any silent node may have its last copy.

**Fix** None that keeps every right answer was found. Not waiting while the restarted and silent holders are at most m looks safe, since a holder that ran throughout still has the directory.
But that holder may have been cut off, and the later directory have been on the emptied node, the dead one, and a third that has gone back too.
The log waits in that case now, and would serve its old state. Telling the two apart needs to know that the nodes which are not holders ran throughout, and nothing records that.

**Test** `test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead`, which is expected to fail. `AbsentHolders.AreGivenUpAfterARecoverWithAnEmptiedHolder` checks the way on.

**Cost** The operator must start the dead node, or run `harbor nodes evict --accept-loss` on it, as `recover` says. In the case that was found, every log then opened with its data.
