# Nodes raced for thousands of new logs, and none opened

**Found by** a model that started 400 + 200 nodes with 4,096 logs.

**Showed** After 111 s the primary had opened 14 logs, and its etcd had taken 990 s of CPU.

**Cause** Each new log was planned for the node with the fewest. Claims landed in another order than the plan's, so each gave nearly all other logs new heirs, and nodes with different views claimed the same ones.

**Fix** A log that never had an owner goes to a node by its number. See [many logs](../many-logs.md).

**Test** `Planning.NewLogsKeepTheirHeirsWhicheverIsClaimedFirst`.
