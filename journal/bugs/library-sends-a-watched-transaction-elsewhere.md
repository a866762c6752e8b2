# A library can send a watched transaction where nothing is watched (no fix exists)

**Found by** a model testing the clients.

**Showed** ioredis watched and read a balance, learned on another connection that the log had moved, and sent the transaction to the new owner. It
ran, and overdrew the account.

**Cause** A watch belongs to a connection, as in Redis. The new owner gets the same bytes as for a transaction that watches nothing.

**Fix** None can exist in the server, short of refusing unwatched transactions. A script needs no watch, and the manual says to use one with such
libraries.

**Test** `OpenBug.ATransactionRunsUncheckedOnAnotherConnectionThanItsWatch` is expected to fail. It cannot pass, since a correct client sends the same requests.

**Wrong guesses** None.

**Cost** None.
