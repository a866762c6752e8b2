# `recover` counted long-evicted nodes as losses

**Found by** a model testing the operator's tools.

**Showed** Two `3x` nodes were drained and evicted, but left in the file. Later one node died, and etcd was lost. `recover` refused, and `nodes evict` and `nodes remove` both said to run it.

**Cause** With more than m nodes gone, the silent one may have the last copy of a directory. Any evicted node in the file counted, whatever it had held.

**Fix** `nodes evict` notes in the member's record that no log's directory is on it. The nodes' rosters keep that, and `recover` does not count such a node.
One that was evicted with a directory, or by an earlier release, counts until it is evicted again or taken out of the file.

**Test** `test_recover_counts_no_node_as_lost_that_was_drained_and_evicted`, which failed before.

**Wrong guesses** None.

**Cost** `nodes evict` reads each log's pointer.
