# A log can move twice when nodes die together (open)

**Found by** a model that worked on failovers. Another [brought back its deleted test](../test-changes.md#a-models-review-up-to-f8a85fc1).

**Showed** Two of 12 simulated nodes with ten logs each were killed, and etcd took 60 ms. One log changed owner a second time within four seconds. That costs time, and no data.

**Cause** A claim that was begun under an earlier plan does not count against its heir's share. [A change that counts it](../failover-and-etcd.md#not-built) missed the release.

**Test** `OpenBug.ALogMovesTwiceIfNodesDieTogetherAndEtcdIsSlow` is an expected failure.
