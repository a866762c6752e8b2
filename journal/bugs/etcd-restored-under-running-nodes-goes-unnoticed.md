# etcd restored under running nodes went unnoticed

**Found by** a model testing the fix for [a restored etcd with older settings](restored-etcd-with-older-settings-goes-unnoticed.md).

**Showed** etcd was restored from before a drill, and no node restarted. `status --check` and `recover` found nothing. `switchover` then exited 0 and lost acknowledged writes,
and on DR `promote` exited 0 while every write got `READONLY`.

**Cause** Only a takeover compared settings. Running nodes saw that etcd had gone back, but said so only in their logs. A command took a log's later version of the settings as proof that it had bound the command's change.

**Fix** `status`, `recover`, a drain, an eviction without `--accept-loss` and every change of role or peers ask the nodes whether they know more than etcd. A change is refused before it writes, or enough tries would make the old settings the latest.
A command also stops if a log, or its own earlier reading, has settings that etcd lacks. That covers a restore while it runs, and nodes that answer late.

**Test** `EtcdRestoredLive.*`, which failed before, and `ReportTest.NoClusterIsCurrentOnAnOldEtcd`.

**Wrong guesses** Comparing each log with the command's view was not enough. After a restore in mid-command that view kept the later settings too, and the switchover went through.

**Cost** One new call to each node, for each report and at the start of each change. One that is silent but not yet marked down delays the change by a second each time, outside a switchover's pause.
