# A branch was dropped though that gained nothing

**Found by** a model testing the fix that lets branches give way.

**Showed** With one disk full, another node's restart dropped a branch. A branch of one key was dropped from a tight cluster whose history had a floor.

**Cause** Room was judged by the nodes that were up. And all of a parent's past counted as its branches'.

**Fix** A drop counts the room of nodes that have been down for under ten minutes. With a floor, a parent's past does not count. A later tester saw a branch of one key dropped because an owner was silent, so such a log now counts as empty.

**Test** `Branches.OutlastARestartOfOneNodeWhileAnotherIsFull` and `Branches.ASmallOneIsDroppedNeitherForAFloorNorForSilence`.

**Cost** With a floor, a branch that only pins old tables goes when the disks are full, and no sooner.
