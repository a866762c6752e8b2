# `status` missed an etcd that was restored from just before a drain

**Found by** a model testing the operator's tools.

**Showed** etcd was restored under running nodes while clients wrote. The drained node was serving again, `status` named nothing, and `recover` found nothing to do. No data was lost.

**Cause** The owners' marks raised etcd's revision before the watches were back, so those showed no change. `recover` had since learned to ask what the nodes remember.
But `status` relies on their own checks, which only a change of the view set off.

**Fix** A node also checks etcd against its memory whenever its watch comes back after failing.

**Test** `EtcdRestoredLive.ShowsInStatusThoughItsRevisionCaughtUpUnseen`.

**Wrong guesses** None.

**Cost** One small read from each node that watches etcd, after each outage of it.
