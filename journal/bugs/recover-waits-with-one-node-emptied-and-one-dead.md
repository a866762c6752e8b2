# On `3x`, `recover` waited with one node emptied and one dead

**Found by** a model testing [the wait for absent holders](old-state-is-served-while-its-holders-are-off.md), which brought it in.

**Showed** etcd was lost, one of five nodes was dead, and one started on an empty disk. `recover` exited 1, and three of four logs waited for the dead node. No data was lost.

**Cause** A later directory could have been on the emptied node, the dead one, and a third that had gone back too. Nothing recorded that the other nodes had run throughout.

**Fix** A `3x` directory begins with a roll call of the site's processes. One that still runs cannot have lost a later directory unawares. A later directory needs three nodes, so the heir does not wait if at most two are unaccounted for.
With three it must: they are just what a later directory would leave.

**Test** `AbsentHolders.HoldUpNoRecoverWithOneEmptiedAndOneDead`, which failed before, and `test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead`. `AbsentHolders.AreAwaitedAfterARecoverIfTwoOthersMayHaveGoneBack` holds the limit.

**Second fix** A node that had joined or restarted since a directory began stayed unaccounted for, perhaps for weeks. Now each log moves its directory, and so takes a new roll call, once a node has started or been evicted.
The logs take turns of 25 ms, so a round takes a second for 40 logs and 102 s for 4,096. A node that starts less than a round before etcd is lost, or afterwards, is still unaccounted for. With the emptied and the dead node, it could have held a later directory.

An edit with the new roll call would be cheaper than a move. But a former owner can leave an edit on a holder that its heir never fenced, and `recover` would read it. A move needs etcd's word that the log has no heir.

`AbsentHolders.HoldUpNoRecoverForANodeThatRestartedOrJoinedEarlier` failed before this fix. `test_recover_needs_no_eviction_if_a_third_node_had_joined_late` was an expected failure, and now waits for the round before its faults.

**Wrong guesses** That it would do to count the directory's own holders. The one that ran throughout may have been cut off.

**Cost** Nine bytes for each node in a `3x` directory's snapshot. On `3x`, a node's start costs each log one snapshot of its directory and one write to etcd.
