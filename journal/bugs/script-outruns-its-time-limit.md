# A script ran 30 times as long as its limit

**Found by** a model testing the clients.

**Showed** A loop that compared a 12 MB string held its log's writes for 30 s.

**Cause** Cause 11: each check, made every 100 instructions, counted at most a tenth of the limit, so that a slow read would not be the script's
fault.

**Fix** After a long step the thread's CPU time counts in full. Checks come sooner once the script has made something large.

**Test** `Sandbox.SlowInstructionsCountInFull`.

**Wrong guesses** None.

**Cost** One more system call for each script.
