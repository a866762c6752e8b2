# `recover` with an old ring stopped logs that were serving

**Found by** the model that wrote encryption, reading its own change.

**Showed** After `recover --force` had been refused for a missing key, every log answered `CLUSTERDOWN`, until it was run again with the right ring. No data was lost.

**Cause** `recover` raises the nodes' generation, which fences every owner, before it reads the first directory.

**Fix** The command first asks the nodes which key they write with, and refuses if its ring lacks that. Nodes that have restarted without etcd name none, and serve nothing either.

**Test** `test_recover_with_an_old_ring_fences_no_log`.
