# A bystander that was paused through a restore never checked etcd

**Found by** a model trying to break the fixes for a restored etcd.

**Showed** The only node that knew better was paused until the restored etcd's revisions had caught up. 35 s after it resumed, `GET` still gave an overwritten value, and `status` named nothing.

**Cause** A node checked etcd only when its view changed or its watch failed. This watch went on with no error, and the view dropped the restored records as older than its own.

**Fix** A node also checks after 10 s without any such news. That time runs during a pause.

**Test** `Bystander.ThatWasPausedMarksEtcdThoughItsWatchShowsNothing`, which failed before.

**Wrong guesses** That checking after each full read of etcd would do. A feed that nobody has asked for 10 s is replaced without one.

**Cost** One small read of etcd by each node every 10 s, or less often in a large cluster. The old history is still served while the node is paused, and until its check.
