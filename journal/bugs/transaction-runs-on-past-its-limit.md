# A transaction ran on past the limit of an entry

**Found by** a model testing real processes.

**Showed** 100,000 times `SETRANGE` at the largest offset, in one transaction, held another client's `SET` for over 40 s.

**Cause** The entry was spoiled at the second command, but only its end looked at that. Each later command still filled 16 MiB with zeros.

**Fix** A transaction checks its entry after each command, as a script does.

**Test** `LongTurns.ATransactionEndsAtTheCommandThatPassesTheLimitOfAnEntry`.

**Cost** None.
