# One `WATCH` of long strings stopped a log

**Found by** a model testing real processes.

**Showed** A read-only user named a string of 16 MiB 3,800 times. Another client's `SET` waited 20 s.

**Cause** A watch reads its key's whole row for the deadline, in the log's turn. Its job had no allowance.

**Fix** The job ends its turn after 32 MiB of strings, and the rest of the keys get further turns.

**Test** `LongTurns.AWatchOfLongStringsTakesSeveralAndMissesNoKey`.

**Cost** Each further turn reads one string again.
