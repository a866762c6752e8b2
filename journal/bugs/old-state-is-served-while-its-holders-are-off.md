# A log served its old state while its true holders were off

**Found by** a model fixing the opening of logs after a loss.

**Showed** A node came back with a rolled-back disk, etcd was lost, and the other holders were off. After `recover`, a confirmed key read as nil. A restored etcd did the same with no disk
rolled back. Repair could then delete the newer copies.

**Cause** Cause 14: the search for a later directory took a node that did not answer for one that has none. On `rs(10,4)` it also passed over a directory of which it saw too few blocks to decode.

**Fix** The heir waits, and names the nodes, while the silent ones could hide a later directory. Starting or evicting them ends the wait. A log that is closed deletes nothing.

| The pointer is from | It waits unless | If the silent nodes may have |
| --- | --- | --- |
| An owner | A holder has run ever since, and still has the directory | k+m blocks, less those seen of an unknown directory, and at least m+1 |
| `recover` | That, and no holder has restarted | That, or k blocks, since m disks may have gone back |

A directory also gets a third record before any write is confirmed. Without one it was no witness against `recover`, so writes just after a takeover were passed over even once their holders returned.

**Test** `AbsentHolders.*`, and `tests/processes/test_absent_holders.py`. Both failed before. `AreHeardThoughTheirDirectoryNeverGotASpareExtent` still failed with the wait alone.

**Wrong guesses** Waiting whenever k+m nodes are silent would stop every takeover in a large site with three dead nodes. Comparing etcd's revision with what nodes remember fails once it has caught up.

**Cost** After a restart of a whole site, no log opens while k+m nodes that could share a stripe are off, even long-dead ones that were never evicted. On `3x`, a `recover` after a restart needs every node started or evicted.
Each takeover, and each move of a directory, takes one more commit.

[What is left](a-past-with-no-trace-in-reach-is-served.md) needs more faults at once.
