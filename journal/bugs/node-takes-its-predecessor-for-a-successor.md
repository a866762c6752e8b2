# After a restore of etcd, a node took its predecessor for a successor

**Found by** `test_a_drained_node_keeps_a_rolled_back_log_closed`, which failed 4 of 83 runs on a loaded machine, and once in CI.

**Showed** A node stopped with "superseded", naming its own address. `recover` then waited for it. No data was lost.

**Cause** Revisions repeat after a restore. A node that had stayed up still knew the earlier process, and marked it down. The revision that it expected happened to be that of the new process's record, so the old record replaced the new one in etcd. Our first guess was that the old record had only been relayed, which can happen too.

**Fix** A record of another process at the node's own address counts as a successor's only if etcd itself has it, and it is marked up. Otherwise the node joins again, as it would after a restart. A record with another address stops the node at once, as before.

**Test** `Relays.ANodeJoinsAgainIfItsPredecessorsRecordIsWrittenBack` and `Relays.ANodeJoinsAgainIfItsPredecessorsRecordIsRelayed`. Both failed before.

**Cost** A twin with its successor's address stops only once it has reached etcd.
