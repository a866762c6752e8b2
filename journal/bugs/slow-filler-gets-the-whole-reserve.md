# A program that filled a disk slowly got the whole reserve

**Found by** a model testing the core. [An earlier repair](disks-too-full-for-any-merge.md#the-second-attempt) caused it.

**Showed** Another program appended 400 KiB a second to each node's disk, while a client overwrote ten keys. With a whole reserve still free, the nodes gave up their files `reserve`. The program took that room, and none of 750 deletes was taken.

**Cause** A node guessed that it was filling the disk itself if it had spent an eighth of the file while some room stayed free. Any merge beside a slow program looks like that.
The guess was made for disks that nodes share. There a merge took free room once the file was spent, and its removals then refilled the file. So the common room moved into the files, and etcd had none.

**Tried** By reasoning only: comparing the node's growth with what the device lost. The other nodes on a shared disk would then pass for another program.

**Fix** The guess is gone, and the file is never given up on a nearly full disk. A node counts what it takes of the free room once the file is spent, and its removals give that back first. etcd now has [room of its own](etcd-exits-on-a-full-disk.md) as well.

**Cost** None that was seen.

**Test** `BallastTest.OutlastsASlowProgramWhileMergesComeAndGo`, which failed before. `BallastTest.IsRefilledOnlyAfterTheFreeRoomThatAMergeTook` guards what the guess was for.
