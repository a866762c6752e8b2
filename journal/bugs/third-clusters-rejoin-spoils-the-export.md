# A third cluster's `rejoin` doubled writes in an export

**Found by** a model testing the operator's tools.

**Showed** The old primary rejoined, and then a filtered cluster that had got less, with the same file. A write came twice, and the last line was an older value that was certain.

**Cause** A filtered entry did not count as the same line, and rows from different ends of a log were never compared.

**Fix** An entry adds only the effects that the file lacks at its position and time. A row is doubted if a later line names its key, unless the file has the same row as of then.

**Test** `Exporting.FromTwoClustersGivesEachEffectOnceAndNoOutdatedRowAsCertain`, which failed before.

**Wrong guesses** None.

**Cost** If the narrower cluster exports first, one entry takes two lines. A later run holds a digest of each of the file's effects in memory, and its keys if the ends differ.
