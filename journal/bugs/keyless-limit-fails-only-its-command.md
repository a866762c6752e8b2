# A limit in a command without keys failed only that command

**Found by** a model testing transactions.

**Showed** `MULTI`, `INCR`, a `SCRIPT LOAD` of over 1 MiB or a `CONFIG GET` with a pattern of over 1 KiB, and `EXEC` committed the `INCR`.

**Cause** `AnswerKeyless` took an `Abort` for one command's error, and the limit for a script's size was no `Abort`.

**Fix** Both end `EXEC`. The transaction's keys count as read only after that point.

**Test** `ScriptsTest.ALimitInACommandWithoutKeysFailsItsWholeTransaction`.

**Wrong guesses** None.

**Cost** None.
