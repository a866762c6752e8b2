# A program that filled the disk slowly got the reserve's file

**Found by** a model testing [the file that holds the reserve](../full-disks.md#holding-the-room).

**Showed** Another program wrote a 45th of a reserve a second, and stopped at its first error. The nodes removed the file while it was writing, it took that room too, and none of 2,500 deletes succeeded in 70 s. No data was lost.

**Cause** Two seconds in which others took less than a 32nd of the reserve each counted as proof that nothing was filling the disk. The file then went at one and a half reserves, long before the node needed it.

**Fix** What others take is added up, however slowly they take it. Once that passes a 32nd of the reserve, the file stays until the room beside it would last the node's own writes for four seconds at most, and then until others have taken less than a 1,024th of the reserve in each of two seconds.

**Test** `BallastTest.KeepsRoomToCompactFromAProgramThatWritesSlowlyAndPauses` and `BallastTest.OutlastsASlowProgramThoughTheNodeWantsTheRoom`, which failed before, and `BallastTest.GivesWayToAMergeThatDoesNotFitInWhatAnotherProgramLeft`.

**Wrong guesses** That waiting for the node's need would do alone. On real disks the file still went with 3 MiB left beside it, probably because a node compacts as soon as it is full.

**Cost** On a disk that another program has nearly filled, a sudden write that does not fit beside the file is refused, and fits about three seconds later.
A program that is slower still, or pauses, just when the node needs the file still got the room. So this rule was [replaced](disks-too-full-for-any-merge.md#the-second-attempt).
