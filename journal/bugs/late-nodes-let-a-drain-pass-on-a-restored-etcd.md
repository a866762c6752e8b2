# Late nodes let a drain pass on a restored etcd

**Found by** a model testing the fix for [etcd restored under running nodes](etcd-restored-under-running-nodes-goes-unnoticed.md).

**Showed** With every node paused for 2 s, `nodes drain` was not refused, and never ended. No loss was seen.

**Cause** No answer within a second counted as "etcd is not old". A change of role is checked again by each log, but a change of duty is not.

**Fix** A drain, and an eviction without `--accept-loss`, ask again until some node answers, and give up after 20 s.

**Test** `EtcdRestoredLive.Refuses*ThoughTheNodesAnswerLate`, which failed before.

**Cost** Neither can begin while no node answers.
