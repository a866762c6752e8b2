# A rerun deleted the export's last line

**Found by** a model testing seeds and exports.

**Showed** The file had been saved without its final newline, and the write was already dropped.

**Cause** Any such line was taken for a torn one.

**Fix** A line that parses is kept.

**Test** `Exporting.KeepsAWholeLastLineThatLacksItsNewline`.

**Wrong guesses** None.

**Cost** None.
