# A third cluster's export revived a deleted key

**Found by** a model testing the fix for [a shared export](third-clusters-rejoin-spoils-the-export.md).

**Showed** After the fork the old primary set a key, which a third cluster got. It then deleted the key, and trimmed its log. Both rejoined with one file, whose only line for the key was the old value, as an entry or a certain row.

**Cause** A row was doubted only if a later line named its key, and an entry never. A trimmed log exports nothing for a key that is as the new primary's again.

**Fix** A cluster that did not write its log's end marks every line that its `rejoin` adds as not certain. An entry loses the mark when its writer exports it as well.

**Test** `test_a_third_clusters_lines_are_not_certain_since_the_old_primary_went_on`, which failed before, and `Exporting.FromACopyIsCertainOnlyOfWhatTheWriterExportsToo`.

**Wrong guesses** The first fix doubted a row that the rows of a later end lack. That missed entries, and an old primary with no row that differs.
The second marked the export of `promote --consistent` too. But a plain promotion would have kept those writes, and a replay that follows the manual would have skipped confirmed payments.

**Cost** If the old primary never returns, no line from the third cluster is certain. A row that a third cluster exports first stays in doubt, even if the old primary has the same one at the same end.
