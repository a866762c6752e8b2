# At the upgrade, writes stay on retired disks

**Found by** a model testing [the fix for retired disks that start first](retired-disk-locks-out-its-replacement.md).

**Showed** Under 0.2.0, three of six `3x` nodes were retired, and their names given again. At the upgrade the retired machines started 8 s before their replacements, while clients wrote. With all six nodes up, as many as 7 of 16 logs were then lost, and `status` suggested `accept-loss`.

**Cause** 0.2.0 kept nothing that tells two folders of one name apart. The retired ones join and take stripes, and their replacements displace them all at once, before any repair.

**Fix** A name leaves 0.1.0 or 0.2.0 only at the address in its record, unless the operator passes `--moved`. After that no folder of those releases joins from another address.
The rule covers empty folders too. An emptied retired disk would otherwise take the name, and lock out the folder with the data.

**Test** `TwoOldFolders.RetiredOnesTakeNoWritesThoughTheyStartFirst` and `TwoOldFolders.NorDoRetiredOnesThatWereEmptied`. They replace a test that was expected to fail.

**Wrong guesses** That a rule could pick the right folder. Three fixes in a row each traded one case for [another](stale-original-displaces-a-moved-node.md).
That the first folder to join needs a random id. The record's address already names it, and two folders that take turns at one address are a disk that goes back, which takeover and repair cover.
That a missing `roster` file shows an old folder. Three of 1,000 seeds killed a new node before it had one, and it was refused for good once a twin had run. Its identity must now be in the old form too: `Duties.ALaterFolderThatLacksItsRosterReturnsAfterItsTwin`.

**Cost** A node that moves at the upgrade is started once with a flag.
