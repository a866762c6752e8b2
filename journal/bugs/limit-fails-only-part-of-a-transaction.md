# A transaction that passed a limit committed in part

**Found by** a model testing the clients.

**Showed** `RENAME` of a hash of 33 MiB failed within `MULTI`, and the `DEL` behind it deleted the hash. A script could also catch the limits of a value and a field.

**Cause** Commands that check a limit themselves reported it as any error of one command.

**Fix** They throw `Abort`, which ends the script and the transaction. That includes the limits of a script's undeclared key and of a pattern.

**Test** `ScriptsTest.ALimitCannotBeCaughtAndFailsTheWholeTransaction`.

**Wrong guesses** None.

**Cost** None.
