# A restored etcd with older settings went unnoticed

**Found by** a model testing the operator's tools.

**Showed** DR's etcd was restored from before a drill. No log stopped, `status --check` and `recover` found nothing, and a later `promote` exited 0 while every write got `READONLY`.

**Cause** Only a later directory counted as a sign of a backup. A log with later settings than etcd just ignored the changes that followed.

**Fix** A takeover that finds later settings than etcd has stops the log, with `etcd is older than the disks`. `recover` then takes the settings from the logs.

**Test** `RestoredEtcd.WithOlderSettingsStopsTheLogsUntilRecover`, which failed before.

**Cost** None. It compares versions, so it misses an etcd whose settings were changed as often again before any log was taken over.
