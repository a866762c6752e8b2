# Two commands corrupted one export

**Found by** a model testing the changes of role.

**Showed** Their lines were spliced and doubled, and both went on to drop the writes.

**Cause** Cause 2: the file had no lock.

**Fix** It is locked before it is read, and a second command is refused.

**Test** `Exporting.IsRefusedWhileAnotherCommandHasTheFile`.

**Wrong guesses** None.

**Cost** A suspended command holds its file until it is ended.
