# A cutover closed a primary that had been replaced

**Found by** a model that tested 0.4.0.

**Showed** A cluster's primary was cut off from its bus, or a primary under Sentinel stalled for four seconds. Its replica took over and acknowledged 100 writes. The cutover said that every key was the same, and exited with 0. Harbor lacked the writes, and the real primary took more.

**Cause** The import took each server's own word for its role.

**Fix** All shards must show the same map of slots, with no owner flagged as failing. The import remembers every replica that it has seen listed, finds Sentinels by their announcements, and asks both once the source is closed.
A replica that has left and is silent blocks the cutover, unless it answered before and now refuses connections. After a failover the import goes to the server that the old primary or Sentinel names.

A model that tested this fix found that a Sentinel which was cut off, or whose channel the user lacked, counted as none. Now the first blocks the cutover, and so does the second unless the primary still has a replica. It also found a host name taken for another server than its number, a lost route taken for a stopped replica, and a blocked cutover that scanned for ever. The check now comes before each scan too.

**Test** `test_a_sentinel_that_is_not_heard_gives_no_consent`, `test_a_cutover_after_failovers_on_both_sides_is_exact` and `test_a_primary_whose_replica_has_taken_over_is_not_closed`.

**Cost** Up to three seconds at the start under Sentinel, and for a replica that is out of reach. A shard that its cluster suspects causes a new scan.
