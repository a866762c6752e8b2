# A scan does not hear of a move between two of its nodes

**Ended in 0.5.0** by [letting `SCAN` repeat keys](../scans-repeat.md), which deleted all that is described below. `Scans.*` and the scans of `test_moves_under_clients.py` check it.

**Found by** a model testing the clients.

**Showed** Two scans shared one connection to each node, and a log moved to a node that both had finished. The first got the error. The second ended
cleanly with 321 of 400 keys. So does a single scan that opens each connection only when it gets to that node.

**Cause** A node failed one `SCAN` on each connection that was older than a move. It knew nothing of the scans that had begun on other nodes.

**Fix** Each node remembers its last 4,096 `SCAN 0`s, by user, host and options. At the first `SCAN 0` after it has lost a log, it asks the other owners for theirs.
Each start that another node saw before the move, and that this node has not seen, fails one such `SCAN 0` here, up to two. It also fails while an owner does not answer.
Starts no longer count once that scan has started again after the move. The next live node keeps a copy of the starts, and gives it back after a restart. It answers for that node while that has no log, which a model found to be missing at first.

Those counts miss a scan whose slot map was already outdated, and we argued that nothing could find it. A model that reviewed this pointed out that nodes hand out the maps.
So each node now notes when a user and host last read one, and which owners it named. After a move or its own start, a node asks all others for that. `SCAN 0` fails for as long as the newest map lacks an owner that the host has not scanned either.
It fails once if that map is from the hour before the move, whatever the counts say. It also fails once on a node that has restarted with no history, if a scan had begun elsewhere.

**Test** `BegunScansTest.*`, and the two scans of `test_moves_under_clients.py`, which fail on 0.4.0.
We also had 45 slow scanners open a new connection to each node, through eight restarts. On 0.4.0, 41 scans missed keys and 172 were whole. With the fix, in two runs, 0 and 4 missed keys, and 125 and 134 were whole.
Those 4 were not traced. They may have begun just before, while a node still ran 0.4.0.

**Wrong guesses** At first every unmatched start counted. Then each try that had failed during the move cost another, and only one scan of that load got through.

**Cost** After a move, one call to each owner, one to each node for each host that scans, and up to five copies a second while scans begin. A scan that was given up can cause a needless error within an hour of a move.

## What is left

1. One of several alike scans from a host takes another's error. `OpenBugOfScans.OneThatStartsAgainTakesTheErrorOfAnotherThatIsAlike` is expected to fail. At most three get one.
2. The scan's map is outdated, but its host has read a newer one. An old connection gets one error, and a new one none. `OpenBugOfScans.AnothersNewMapHidesAnOutdatedOne` is expected to fail.
3. The evidence is gone. A node that may have given out a map has restarted, so the scan fails at most once. Or the host has read a newer map and the counts are off too: a node restarted together with the one that had its copy, has seen 4,096 starts since, or earlier had alike scans that skipped the other node. Or the scan has run for over an hour.
4. The scanner took its list of nodes from no slot map, so only the counts guard it. `OpenBug.TheSecondOfTwoScansFromAnOutdatedSlotMapHearsOfNoMove` and `OpenBugOfScans.AnEarlierRunThatSkippedANodeHidesAnOvertakenOne` are expected to fail.

**No complete fix exists for 1 and 2** that keeps three things: a node has one address, a scan of a quiet cluster returns each key once, and a client that starts again gets through in the end.

Let a log go from A to B. Client X has finished B before that, or has a map without B, and has yet to begin on A. Client Y has the same user, host and options, reads the new map, and scans until it gets through.
Y's last `SCAN 0` on A is answered without an error, and without that log's keys, which B returns. Now let X's `SCAN 0` arrive in its place, on the same pooled connection or on a new one, while Y's is delayed.
Every node has then received the same bytes as before, so X gets the same answer, and misses the log.

**Designs that were weighed and not built**

- A node also returns the keys of every log that it ever had. That misses nothing, but after a few rolling restarts each key comes once for each node.
- A node takes a new port whenever it loses a log, and the old port refuses `SCAN`. Firewalls and files name one port.
- Every first `SCAN` of a host fails after a move. A nightly job would fail after each restart of a node.
