# Five damaged cells in one row made a table unreadable

**Found by** a model testing the disks.

**Showed** 51 of 56 cells were intact, and neither reads nor repair could decode them.

**Cause** Cause 13: one bad cell made the reader give up all four parts of its holder.

**Fix** As a last resort it fetches each cell of the row by itself, and solves for the wanted ones.

**Test** `BadSectors.CellsInDifferentPartsOfOneRowAreDecodedAround`.

**Wrong guesses** None.

**Cost** 56 small reads for such a row.
