# A bystander that had seen a `recover` was not heard

**Found by** a model trying to break the fixes for a restored etcd.

**Showed** etcd and a log's first holders were put back to before a `recover`. A drained node knew better, yet `GET` gave an overwritten value, and `SET` was confirmed on the old history.

**Cause** A node's memory counted only if it was of etcd's generation. So a later generation, the surest sign of a restore, was ignored.

**Fix** An etcd of an earlier generation than a node has followed counts as having forgotten, and that earlier generation gets the mark. A node that starts makes the mark although it cannot join.
The identity file is no evidence, since a `recover` that is interrupted raises it too.

**Test** `Bystander.ThatSawARecoverMarksEtcdUnasked`, `Bystander.ThatSawARecoverAndCannotReachEtcdKeepsTheLogClosed` and `Bystander.ThatSawARecoverAndStartsLateStopsTheLog`. All failed before.

**Wrong guesses** None.

**Cost** One more read of etcd before a mark.
