# On `3x`, `recover` waited with one node emptied and one dead (partly open)

**Found by** a model testing [the wait for absent holders](old-state-is-served-while-its-holders-are-off.md), which brought it in.

**Showed** etcd was lost, one of five nodes was dead, and one started on an empty disk. `recover` exited 1, and three of four logs waited for the dead node. No data was lost.

**Cause** A later directory could have been on the emptied node, the dead one, and a third that had gone back too. Nothing recorded that the other nodes had run throughout.

**Fix** A `3x` directory begins with a roll call of the site's processes. One that still runs cannot have lost a later directory unawares. A later directory needs three nodes, so the heir does not wait if at most two are unaccounted for.
With three it must: they are just what a later directory would leave.

**Test** `AbsentHolders.HoldUpNoRecoverWithOneEmptiedAndOneDead`, which failed before, and `test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead`. `AbsentHolders.AreAwaitedAfterARecoverIfTwoOthersMayHaveGoneBack` holds the limit.
`test_recover_needs_no_eviction_if_a_third_node_had_joined_late` is expected to fail.

To close that, each log would take a new roll call whenever a node joins or restarts. That makes every log commit for one event, so it was not built.

**Wrong guesses** That it would do to count the directory's own holders. The one that ran throughout may have been cut off.

**Cost** Nine bytes for each node in a `3x` directory's snapshot. A node that joined or restarted after the directory began counts as unaccounted for.
