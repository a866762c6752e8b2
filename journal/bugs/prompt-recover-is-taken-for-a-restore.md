# A prompt `recover` was itself taken for a restore

**Found by** a model testing the fixes of etcd's client.

**Showed** A lone etcd was restored under running nodes, and `recover --force` run within a second of its return. A node marked the new generation as restored. `recover` hung, and nothing was served until a second one.

**Cause** The node joined again while its old watch was still reconnecting. Its new view took that watch over, with the records that the restore had dropped. So it remembered more than etcd had.

**Fix** A read of the whole view ends a watch that nobody awaits.

**Test** `OneMember.AWatchAfterAWholeReadTellsOfNothingThatEtcdHasLost`, which failed before.

**Wrong guesses** Ending the watch only if the read's revision is lower would fail once the revisions have caught up.

**Cost** A node that joins again reads the view once more.
