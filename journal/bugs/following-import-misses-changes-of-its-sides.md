# An import that followed its source missed three changes

**Found by** a model testing the operator's tools on real processes.

| Showed | Cause | Fix |
| --- | --- | --- |
| A moment of `OOM` ended it, on Redis 8. | It polls with `SUBSCRIBE`, which that release refuses when full. | That refusal counts as the poll's answer. |
| It waited for ever after a cluster of one shard had failed over. | It asked only primaries for the map. | It asks replicas too. |
| A cutover called all deadlines the same after `settle-outage` had moved them. | Harbor's outages were not watched. | It compares everything again if they change. |

**Test** `test_a_source_that_refuses_polls_for_lack_of_memory_is_still_followed` and `test_a_cluster_of_one_shard_is_followed_through_a_failover`.
