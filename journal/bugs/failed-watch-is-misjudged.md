# A failed WATCH was forgotten, and a redirected one was not

**Found by** a model testing the clients.

**Showed** After a `WATCH` that was held and then got `MOVED`, the connection's next transaction answered nil, though it watched nothing. After a
`WATCH` that failed on a key's size or on `CROSSSLOT`, the transaction ran unguarded.

**Cause** Cause 12: the flag that fails the next `EXEC` was set halfway through `WATCH`, so it was wrong on exits before and after that point. A
request that the parser dropped never reached `WATCH` at all.

**Fix** The flag is set first, and only success or `MOVED` restores it. The parser keeps the name of a request that it drops.

**Test** `MovingLogsTest.AWatchThatIsHeldAndThenRedirectedLeavesNoTrace` and `AWatchThatFailsOtherwiseStopsItsTransaction`.

**Wrong guesses** None.

**Cost** None.
