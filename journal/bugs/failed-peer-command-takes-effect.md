# A `peer pause` that failed still paused shipping

**Found by** a model that reviewed 0.4.0's design.

**Showed** With etcd up and the nodes off, it said only "Connection refused". When the nodes returned, nothing was shipped.

**Cause** It committed to etcd, and then asked the logs. So did the other `peer` verbs, the opening and dropping of a branch, and `history set`.

**Fix** All go through `RecordAndAwait`. A failure after the commit says that the change is recorded, and how to undo it. One in the commit says that it may be.

**Test** `TwoStandbys.APauseThatFailsAfterItsCommitSaysThatItStands`.

**Cost** None.
