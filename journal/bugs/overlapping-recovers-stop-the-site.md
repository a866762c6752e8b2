# Two overlapping `recover` commands left no log served

**Found by** a model that tested the runbooks, which saw it once, and one that tested the operator's tools, which traced it.

**Showed** With two commands 5 to 50 ms apart, one failed with "etcd's contents changed meanwhile", and the other waited for logs that never opened. No data was lost, and a third run mended it.

**Cause** The second command saw the generation that the first had raised on the nodes, and raised it again. The first then committed its own to etcd, so the second's commit failed and it gave up. The nodes refused every epoch of the etcd that they had.

**Fix** A command that fails, and finds that etcd's settings have changed meanwhile, starts again, up to five times. If another has replaced the contents it drops `--force`, so it does nothing unless the nodes are ahead.
A command that is killed after raising the generation [is finished by a node](killed-recover-leaves-logs-closed.md).

**Test** `OverlappingRecovers.LeaveTheSiteServingHoweverTheyTakeTurns`.

**Cost** None.
