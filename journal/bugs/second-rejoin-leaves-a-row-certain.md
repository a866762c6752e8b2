# A second `rejoin` left a stale row certain

**Found by** a model testing the operator's verbs.

**Showed** `rejoin` was killed after its export, DR wrote the key, and the second run left the row `"certain":true`.

**Cause** The file takes no line twice, and `certain` is not part of a line's identity.

**Fix** A run that doubts a certain row writes a changed copy of the file, syncs it, and renames it into place before anything is dropped.

**Test** `Exporting.AgainDoubtsARowThatWasCertain`.

**Wrong guesses** None.

**Cost** Such a run needs room for a second copy, and the right to create files in the export's folder.
