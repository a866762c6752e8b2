# `recover` kept an empty cluster in place of the only copy

**Found by** a model, on real processes, in 2 of 2 runs.

**Showed** Three emptied nodes of five had [founded a cluster](founder-goes-on-beside-a-silent-node.md). `recover` said that all logs were served, while reads said "being seeded". With `--force` it kept the new cluster, and said to start or evict the two nodes that had the data.

**Cause** It took the cluster with the most nodes, and called any open log served.

**Fix** It [refuses while two clusters may hold data](../doubts.md#founding), and fails while a log is being seeded.

**Test** `Refounding.*`, and `test_a_machine_that_boots_with_its_old_disk_is_only_a_node_that_is_down`.
