# A closed client with commands behind its `BLPOP` took a later element

**Found by** a model testing the collections.

**Showed** A client sent `BLPOP` and then 24 KB of other commands, and closed. A job that was pushed seconds later was popped for it, and its other commands ran.

**Cause** A node stops reading 16 KiB behind a blocked command, and only a read told it that the client had closed.

**Fix** While a command waits for a key, the connection asks its socket for a hang-up before each step, and so before each try.

**Test** `test_a_blocked_client_that_closes_behind_more_commands_takes_nothing`.
