# At the upgrade, writes stay on retired disks (open)

**Found by** a model testing [the fix for retired disks that start first](retired-disk-locks-out-its-replacement.md).

**Showed** Under 0.2.0, three of six `3x` nodes were retired, and their names given again. At the upgrade the retired machines started 8 s before their replacements, while clients wrote. With all six nodes up, as many as 7 of 16 logs were then lost, and `status` suggested `accept-loss`.

**Cause** 0.2.0 kept nothing that tells two folders of one name apart. The retired ones join and take stripes, and their replacements displace them all at once, before any repair.

**Fix** None. [Upgrading](../../docs/upgrading.md) now says to empty such folders first. Once they have taken writes, emptying them loses those.
In two of two runs, all keys came back after one replacement was stopped, its retired disk ran for 20 s, and the two were swapped back.

**Test** `OpenBug.WritesStayOnFoldersThatAreDisplacedAtTheUpgrade` is expected to fail. `Duties.WritesOutliveOneFolderThatIsDisplacedAtTheUpgrade` is its control.

**Wrong guesses** That a rule could pick the right folder. Three fixes in a row each traded one case for [another](stale-original-displaces-a-moved-node.md).

**Cost** None.
