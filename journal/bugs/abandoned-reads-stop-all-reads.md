# Abandoned reads stopped all reads of a log

**Found by** a model testing real processes.

**Showed** A client sent a slow `SINTER`, timed out and tried again, eight times. A `GET` then got no reply in 40 s, and the node did not exit when it was stopped.

**Cause** A read has no limit, and nothing told it that its client had gone. It also kept one of the log's few places for short reads.

**Fix** A read that has passed 65,536 rows starts again in the line for large ones. After 5 s it looks for its client ten times a second, and ends if that has hung up or the node is stopping.

**Test** `test_a_read_of_hours_ends_once_its_client_has_hung_up` and `LongTurns.ALongReadGivesUpItsPlaceAmongTheShortOnes`.

**Cost** A long read repeats its first rows. A client that closes only its sending side gets an error for a read of over 5 s. Long reads of clients that stay can still delay scripts that only read, and reads of large values.
