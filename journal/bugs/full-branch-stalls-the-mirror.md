# A branch that was written until OOM, or kept long, stalled the mirror

**Found by** a model that tested branches.

**Showed** With disks of 256 MiB, a branch took 93 MB. Overwrites at 2.5 MB/s then filled the rest, and DR confirmed nothing for 24 s. In simulation the stall never ended.

**Cause** A branch stopped growing, but nothing made it give room back. Traced in simulation: of about 900 KiB on each disk, the branch held 356 and the mirror's own tables 32. The landing stream held 197 and did not shrink in 40 s.
Its log's stripes came and went, which fits a log that cannot store what has landed, and so cannot free the stream. Merges had nothing to free, so this was not [the lack of room for one](disks-too-full-for-any-merge.md).

**Fix** One function, `WhatGivesWay`, now orders all that gives up room, and history, trims, branches and `status` ask it. One node drops the branches of drills once history is spent and the disks are still tight, and all branches once they are full.
It takes the same steps as `branch drop`, and also finishes a `drop` that was killed. A branch that a `restore` reads goes last, since history may no longer have its moment.

**Wrong guesses** Stopping the branch a whole reserve sooner, which stays, only shortened the stall to 18 s.
Dropping any branch as soon as disks were tight dropped an empty one for nothing, and its changes of settings made one write wait 1.1 s on the test's tiny disks. So branches that hold almost nothing now stay until the disks are full.
The first version also dropped branches for a disk that was full for one second, and below full width, where their room helps nobody.

**Test** `Branches.OneThatIsWrittenUntilItIsFullDoesNotStallTheMirror`, `Branches.OneThatIsKeptTooLongGoesAfterHistoryAndBeforeTheDisksAreFull`, `Branches.AllGoOnceTheDisksAreFullThoughTheNodeThatDropsThemDies` and `GivingWay.FollowsTheTable`.
`testkit/model/branches.pml` has the node beside the commands.

**Cost** A drill can lose its branch, even to another program that fills the disks. If they fill at a stroke, the mirror waits 3 s before the drop begins. A drop must commit a few small records. On a device with no free byte, the [reserve's file](disks-too-full-for-any-merge.md#the-second-attempt) now lends their room, if the node stores enough to have one.
Below full width no branch is dropped, and none should be. The mirror cannot write then whatever room it has, and the nodes that return may bring enough. `Branches.GoThoughAnotherProgramKeepsTakingEveryFreeByte` and `Branches.GoOnceEnoughNodesAreBackAtAFullSite` show both cases.
