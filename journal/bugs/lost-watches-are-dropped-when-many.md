# A node forgot lost watches beyond 16,384

**Found by** a model reading the [fix for lost watches](library-sends-a-watched-transaction-elsewhere.md).

**Showed** Only in a unit test. While a node kept 16,384 lost watches, it dropped further ones without a word, so their transactions ran unchecked. One connection can watch thousands of slots, so a few broken ones were enough.

**Cause** The table was bounded where watches are lost, when it is too late to refuse.

**Tried** By reasoning only. A mark that stops all of a host's transactions for a minute would need a new message, and would stop clients that never watch. With no bound, the loop would spend its time on the table.

**Fix** No watch that was in force is dropped. The bound has moved to `WATCH`. Once a node has 16,384 watches, a connection gets no second slot. Once it keeps that many lost ones, a sender with over 1,024 of them gets none. `EXEC` then answers nil.
The guesses that follow a reset after the reply to `EXEC` are still dropped beyond 4,096, since some libraries end every connection so.

**Cost** A host that loses hundreds of watches a second gets errors from `WATCH`, until a minute after it has stopped.

**Test** `LostWatchesTest.NoneIsForgottenAmongVeryMany` and `LostWatchesTest.AHostThatHasLostVeryManyGetsNoNewOnesForAWhile`.
