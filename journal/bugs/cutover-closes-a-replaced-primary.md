# A cutover closed a primary that had been replaced

**Found by** a model that tested 0.4.0.

**Showed** A cluster's primary was cut off from its bus, or a primary under Sentinel stalled for four seconds. Its replica took over and acknowledged 100 writes. The cutover said that every key was the same, and exited with 0. Harbor lacked the writes, and the real primary took more.

**Cause** The import took each server's own word for its role.

**Fix** All shards must show the same map of slots, with no owner flagged as failing. The import remembers every replica that it has seen listed, finds Sentinels by their announcements, and asks both once the source is closed.
A replica that has left and is silent blocks the cutover, unless it answered before and now refuses connections. After a failover the import goes to the server that the old primary or Sentinel names.

A model that tested this fix found that a Sentinel which was cut off, or whose channel the user lacked, counted as none. Now the first blocks the cutover, and so does the second unless the primary still has a replica. It also found a host name taken for another server than its number, a lost route taken for a stopped replica, and a blocked cutover that scanned for ever. The check now comes before each scan too.

Three ways to pass were left, each with Sentinels that cannot be asked. A user without `PUBSUB` now listens if the server has any channel. An address that Sentinel announces counts as the server's own only if one of its replicas follows it there.
And a server that no Sentinel reaches blocks the cutover if its statistics show one's commands, and it has a backlog but no replica. `--is-primary` overrules these doubts, but never a Sentinel's answer.

A later tester had a partition reject connections to both the replica and Sentinel. A replica that refuses connections now counts as stopped only if the source has no Sentinels, or they answer.

A server that has restarted since, and that no Sentinel or replica reaches, is in every byte a lone primary. No import can tell.

A server that had kept one of its replicas still passed, since an application that uses Pub/Sub leaves the same statistics as a Sentinel. Two more signs tell them apart. A failover takes a replica away, so the server has had more of them than it has. And a Sentinel leaves its traces on the replicas too.
So a server that has lost a replica now blocks the cutover if another has those traces or cannot be asked.

In 0.4.1 it still passed if its replicas had all started after the cut. We tried to refuse any such server with no subscriber. A tester showed that this refuses an ordinary primary whose application was stopped for the move.
No sign at the source can settle it, so 0.5.0 asks. Unless a Sentinel has been heard, a cutover from a single primary needs `--no-sentinel`. We did not reuse `--is-primary`, which also overrules the signs above, and would have become a habit.

A server with no file of settings reopened when it restarted, and the cutover only said so afterwards. Now each server is asked to save its present settings beforehand, which also finds a file that cannot be written. If one cannot, the cutover needs `--will-stop-source`.

**Test** `test_a_replaced_primary_that_has_a_new_replica_is_not_closed`, `test_a_source_that_a_restart_would_reopen_is_closed_only_on_the_operators_word`, `test_a_replaced_primary_that_kept_a_replica_is_not_closed`, which failed before, `test_an_application_that_uses_pubsub_is_taken_for_no_sentinel`, `test_a_replica_that_vanishes_with_its_sentinel_holds_a_cutover_up`, `test_a_replaced_primary_is_not_closed_though_no_sentinel_is_asked`, `test_a_sentinel_that_is_not_heard_gives_no_consent`, `test_a_cutover_after_failovers_on_both_sides_is_exact` and `test_a_primary_whose_replica_has_taken_over_is_not_closed`.

**Cost** Up to three seconds at the start under Sentinel, and for a replica that is out of reach. A shard that its cluster suspects causes a new scan. A source whose Sentinels and replicas were retired in the last hour needs `--is-primary`.
