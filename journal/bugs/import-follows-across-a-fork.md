# An import, or any reader that reconnects, went on across a fork

**Found by** a model reading Harbor's own readers of `HARBOR.LOG`.

**Showed** An import followed a Harbor cluster, and was paused. That cluster was deposed, rejoined and made the primary again. The import went on without a word, and kept a key that the rejoin had dropped.

**Cause** A request named only a position, and only its connection knew what had been read there. The import noticed a log that was shorter than before, but not one that had grown again.

**Fix** The import compares the source's era after each poll, and scans again if that has changed. This also covers keys that it copied from entries which no poll had read, and sources that run 0.4.0.
For other readers, `HARBOR.LOG` takes `AFTER token`, which names the term of the last entry read. `harbor log read` already did the like.
From level 3 a log also stores which positions it dropped, the last eight times that it went back. A connection with no token gets one error if it starts behind one of them. A model that reviewed our argument against any such fix suggested this.

**Test** `test_a_connection_does_not_page_on_from_an_entry_that_was_dropped`, `test_an_import_notices_that_its_source_has_dropped_a_write`, which fails on 0.4.0, and `LogPageTest.ATokenStopsAReaderAtAForkOnAnyConnection`.

**What the fix broke** A model showed that a token made a lagging standby say that its log had gone back. It now gives an empty page.

**Cost** One more command for each log in each poll. An import scans again after its source's switchover and return.

## What is left

**No fix exists for a request without a token, at a site that does not know of the dropped entries.** A promoted standby never had them, and a log that accepts a loss cannot tell how many there were.
Reader X read position p before it was dropped, and reader Y read the new entry at p. That can be any position since the fork. Both reconnect from one host and ask for p + 1, in the same bytes.
The manual of 0.4.0 promises Y its page, so X gets it too. A token in every reply would not help a program that does not send it back.
`OpenBug.AReaderOfTheLogThatReconnectsWithNoTokenGoesOnAcrossAFork` is expected to fail.

**Ended in 0.5.0** A reader with no token now [gets an error wherever the log may have forked](../waits-name-their-write.md#readers-of-a-log-with-no-token).

That first missed a standby's source, whose losses it knows only by the terms that name them. It took a term of 0.4.0, or one that it had forgotten, for one with no loss. Both now count as a possible fork, by the rule that past reads already had.
`DirectoryState.AStandbysLogMayHaveForkedWhereNoTermTells` failed before. The price is an error for a reader with no token, at a standby that is upgraded before its source.
