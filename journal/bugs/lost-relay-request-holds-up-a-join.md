# A request that a relay had lost held a join up for two minutes

**Found by** the simulator, in 13 seeds of 1,000. No release had it.

**Showed** A node that had restarted stayed marked down, so nobody swept its orphans away in time.

**Cause** A node waits for its relay as long as that answers other calls, since etcd may be slow. A relay that never got the request answers those too.

**Fix** The request is sent again at doubling intervals, and the first answer counts.

**Test** `Relays.AreAskedAgainIfARequestIsLost`, and the seeds, which failed before.

**Cost** A slow etcd makes a relay send a few views that are not needed.
