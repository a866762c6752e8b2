# A third cluster's export revives a deleted key (partly open)

**Found by** a model testing the fix for [a shared export](third-clusters-rejoin-spoils-the-export.md).

**Showed** After the fork the old primary set a key, which a third cluster got. It then deleted the key, and trimmed its log. Both rejoined with one file, whose only line for the key was the old value, certain.

**Cause** A row was doubted only if a later line named its key. A trimmed log exports nothing for a key that is as the new primary's again.

**Fix** A row is also doubted if its log has rows from a later end, and it is not among them.
It stays certain if no other row of that log differed, since the file then has no trace of the later end. A line that records an empty comparison would mend that, and was not tried: every line is now a write or a row.
If the third cluster exports the write as an entry, the file still lacks the delete that followed.

**Test** `Exporting.DoubtsARowThatTheRowsOfALaterEndLack`, which failed before. `OpenBug.AnExportWithNoRowsLeavesAThirdClustersOutdatedRowCertain` is expected to fail.

**Wrong guesses** None.

**Cost** If the cluster that got more is filtered, the other's rows outside that filter are doubted too.
