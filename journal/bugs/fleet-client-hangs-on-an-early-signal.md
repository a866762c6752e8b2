# The fleet's client hung if it was stopped while a thread started

**Found by** `test_servers_stop_early_if_a_host_is_missing_or_no_load_flows`, once, on a loaded machine.

**Showed** The benchmark's client did not end within a minute of a SIGTERM. Harbor itself was not involved.

**Cause** The signal came while a watcher's thread started, before the block that tells watchers to stop.

**Fix** The threads start inside that block. The bench, whose start had the same gap, now ends with its parent.

**Test** That test, unchanged. None forces the signal into the gap.

**Cost** None.
