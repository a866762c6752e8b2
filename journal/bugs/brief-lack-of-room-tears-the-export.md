# A brief lack of room tore the export

**Found by** a model testing seeds and exports.

**Showed** Other logs went on writing after the cut line, so no rerun accepted the file.

**Cause** A failed write ended only its own log's task.

**Fix** Nothing is written after a failure.

**Test** `Exporting.WritesNothingAfterALineThatALackOfRoomHasCutShort`.

**Wrong guesses** None.

**Cost** None.
