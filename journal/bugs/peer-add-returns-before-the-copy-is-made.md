# `peer add` returned before the first copy was made

**Found by** a model that tested 0.4.0.

**Showed** With 30 MB stored and a limit of 1 MiB/s, it ended after 0.9 s. The peer was promoted a second later, and lacked 266 of 300 keys.

**Cause** It waited for any watermark. A peer that is sent an untrimmed log from its start has the watermark 0 at once.

**Fix** It waits until each watermark covers what the log held when the peer was added. `promote` [needs force](unawaited-peer-is-promoted-unasked.md) until then.

**Test** `test_peer_add_waits_for_a_first_copy_that_is_sent_as_entries`.

**Cost** None. At first the longer wait never ended if the cluster was deposed meanwhile, as a model found: see `test_peer_add_ends_when_its_cluster_is_deposed`.
