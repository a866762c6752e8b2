# A script that was run again had lost its cursor

**Found by** a model testing the clients, who read it in the code.

**Showed** A script that is given a cursor of `HSCAN`, and reads two pages, got `ERR invalid cursor` if Harbor had to run it again, as when it first finds no room.

**Cause** Using a cursor retires the one before it, and that is not undone with the rest of the run.

**Fix** A script retires only cursors that it made itself.

**Test** `ScriptsTest.OneThatRunsAgainStillHasTheCursorThatItWasGiven`, which failed before.

**Wrong guesses** Retiring none within a script would let one long scan push other clients' cursors out.

**Cost** Each such call leaves one cursor, until newer ones fill the table.
