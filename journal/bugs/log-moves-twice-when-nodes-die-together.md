# A log could move twice when nodes died together

**Found by** a model that worked on failovers. Another [brought back its deleted test](../test-changes.md#a-models-review-up-to-f8a85fc1).

**Showed** Two of 12 simulated nodes with ten logs each were killed, and etcd took 60 ms. One log changed owner a second time within four seconds. That costs time, and no data.

**Cause** A claim that was begun under an earlier plan did not count against its heir's share. The second death changed the plan, and an heir won the logs of both plans. Balancing then took one away.

**Fix** For each claim under way that the plan now gives to another node, a node puts off one new claim. It plans again when that claim ends. Stand-ins step in as before.

**Test** `ManyLogs.MoveOnlyOnceThoughNodesDieTogetherAndEtcdIsSlow`, which failed before.

**A later lead** On real processes, a tester still saw one log's epoch rise twice after two kills that were 30 or 60 ms apart. A death is noticed sooner than that, so the second node claims its share of the first one's logs before it dies.
With 12 nodes and 120 logs, exactly one log of the first node did so in 4 of 5 rounds with a gap of 60 ms. None did in 5 rounds with no gap. That claim itself was not seen, since its node logs nothing until the log opens.
Two more rounds are left out, in which logs of live nodes were being handed on too.

**Cost** Such a log is claimed one round trip to etcd later.
