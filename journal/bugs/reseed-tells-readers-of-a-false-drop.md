# A reseed tells a log's readers of a drop that did not happen

**Found by** a model testing the clients.

**Showed** For about 70 ms of a reseed, `HARBOR.LOG` said that the log had gone back. The primary still had the reader's entry.

**Cause** A short log was excused only while its cluster took entries. An emptied one does not yet.

**Fix** An empty log that takes no writes gives an empty page, as a standby that lags does.

**Test** `LogPageTest.ALogThatWasEmptiedForASeedHasDroppedNothing`, which fails without the fix. The tester's script now passes.
