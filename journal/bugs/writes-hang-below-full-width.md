# Writes got no answer while a log could not commit

**Found by** a model testing the clients.

**Showed** With one node of three dead, every write waited with no limit. Clients that gave up left 10,000 connections, or 1.6 GB of jobs, behind.

**Cause** Cause 7: whether a log takes writes was decided once, at its takeover, and jobs queued behind a commit that waited for nodes.

**Fix** After 10 s without progress for want of nodes, or 60 s for any reason, unstarted jobs and new ones are refused, and the started ones end with an unknown outcome, which closes their connections. The refusal comes after 1 s once the waiting jobs outgrow the log's share of memory. `checkpoint` and the role verbs get an error too.

**Test** `StuckLog.EndsTheWriteInDoubtAndRefusesTheOthers`, which failed before.

**Wrong guesses** Reopening every such log for reads: a takeover may wait for holders where the owner was serving.

**Cost** An outage of over 10 s now gives errors, where writes used to wait it out.
