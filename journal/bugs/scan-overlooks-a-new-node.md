# `SCAN` without etcd overlooked a node that had just joined (partly open)

**Found by** a model, by reading.

**Cause** While etcd is down, a node asks all others for which logs their maps may have named it. It asked only the members of its own view.

**Fix** The question carries a digest of those members. A node whose members differ names every log, as a silent one does.

**Test** `Scans.MissNoLogThatOnlyANewNodeShowsHereWhileEtcdIsDown`.

**What remains** No earlier member has heard of the new node, and the member that moved the log never got etcd's answer. So all of them must have lost etcd while the new node still had it. `Scans.OpenBugALogIsMissedIfNoEarlierMemberHasHeardOfTheNewNode` is expected to fail.
