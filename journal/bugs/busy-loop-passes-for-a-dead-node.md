# A node with a busy loop was marked down

**Found by** a model that tested 9,900 connections, and one that tested blocking commands.

**Showed** A healthy node was marked down, and its logs moved. One `XREAD BLOCK` of 500,000 keys did that in 3 of 3 tries.

**Cause** A node answers pings on its loop. A burst of work that held the loop for 300 ms looked like a hang, since a node says that it is saturated only after a second of backlog.

**Fix** A thread watches the loop. If that has missed its beats for 100 ms, and yet used a fifth of a core, the thread tells the node's three watchers over connections of its own. They then wait for up to 6 s.
A node that is paused, cut off or blocked sends nothing, and is marked down as soon as before.

**Options** Cutting each long piece of work into turns would also help other clients, but would leave the next such piece to be found.

**Test** `BusyLoop.*` tries the thread, and `Health.ASilentNodeThatIsStillWorkingIsMarkedDownOnlyAfterTheLongestSilence` the watchers. The second fails without the fix.
On real processes, a transaction of 400,000 `INFO` commands held a loop for 0.3 to 0.6 s. Its node was marked down in 3 of 4 tries before, and in none of 4 now.

**Cost** One thread, which wakes at most 20 times a second. A loop that spins for ever keeps its logs for 6 s, not 0.3 s.
