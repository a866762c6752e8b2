# A stopping node stranded a log

**Found by** a model restarting nodes under load on crowded cores.

**Showed** In 2 of 8 restarts a log served no reads for over 6 s. One more stop of 5.5 s went unexplained.

**Cause** The node counted the logs that it held, and one that had just closed was not among them. It then waited 5 s for its clients, while etcd named it as the owner and it answered pings.
Reading found a second way in: an owner that has not yet heard of the stop can hand the node a log after it has left.

**Fix** The node waits for the logs that etcd names. Once it has left, it answers pings with a request to be marked down if etcd names it for any log.

**Test** `RoutineRestart.HandsOverALogThatClosesMeanwhile` and `StrandsNoLogThatIsHandedToTheNodeAfterItHasLeft`. Both failed before.
